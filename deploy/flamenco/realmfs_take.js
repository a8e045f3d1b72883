// A job type for Flamenco that renders a take (docs/render-managers.md). Put it in the manager's scripts directory.
// The manager provides author, frameChunker and path.
"use strict";

const JOB_TYPE = {
  label: "realmfs take",
  description: "Render frames from inputs that cannot change, into a snapshot that is safe to review",
  settings: [
    { key: "shot", type: "string", subtype: "dir_path", required: true, description: "The shot's directory, in a realmfs mount" },
    { key: "take", type: "string", required: true, description: "A name that the shot has not used, such as t2" },
    { key: "frames", type: "string", required: true, eval: "f'{C.scene.frame_start}-{C.scene.frame_end}'", description: "Such as 1001-1096, or 3,5-10" },
    { key: "chunk_size", type: "int32", default: 1, visible: "submission", description: "How many frames each task renders" },
    { key: "output", type: "string", required: true, default: "render/beauty.####", description: "A path from the shot, without the extension" },
    { key: "passes", type: "string", description: "Other sequences that the scene writes, with their extensions, separated by semicolons" },
    { key: "inputs", type: "string", description: "The directories that it reads besides the scene's, separated by semicolons" },
    { key: "fixes", type: "string", description: "The take whose other frames this one keeps" },
    { key: "blendfile", type: "string", required: true, visible: "web", description: "The scene, in the same mount" },
    { key: "format", type: "string", required: true, visible: "web", eval: "C.scene.render.image_settings.file_format" },
    { key: "image_file_extension", type: "string", required: true, visible: "hidden", eval: "C.scene.render.file_extension" },
  ],
};

// The frames that exist may be an older take's, and a placeholder would be an empty frame.
const overwrite = "import bpy; s = bpy.context.scene.render; s.use_overwrite = s.use_file_extension = True; s.use_placeholder = False";

/** @param {string | undefined} text @returns {string[]} */
function listOf(text) {
  return (text || "").split(";").map((item) => item.trim()).filter((item) => item !== "");
}

/** @param {string} flag @param {string[]} values @returns {string[]} */
function repeated(flag, values) {
  return values.map((value) => `${flag}=${value}`);
}

/** @param {string} name @param {string[]} args */
function realmfsTask(name, args) {
  const task = author.Task(name, "misc");
  task.addCommand(author.Command("exec", { exe: "realmfs", args }));
  return task;
}

/** @param {Record<string, any>} settings @param {string} chunk */
function renderTask(settings, chunk) {
  const task = author.Task(`render-${chunk}`, "blender");
  task.addCommand(author.Command("blender-render", {
    exe: "realmfs",
    argsBefore: ["pin", `--take=${settings.shot}@${settings.take}`, `--frames=${chunk}`, "--", "{blender}", "--background", "--enable-autoexec"],
    blendfile: settings.blendfile,
    args: ["--python-exit-code", "1", "--python-expr", overwrite, "--render-output", path.join(settings.shot, settings.output),
      "--render-format", settings.format, "--render-frame", chunk.replaceAll("-", "..")],
  }));
  return task;
}

function compileJob(job) {
  const settings = job.settings;
  const chunks = frameChunker(settings.frames, settings.chunk_size || 1);
  const begin = realmfsTask("begin-take", [
    "take", "begin", `--job=${job.jobID}`, `--frames=${settings.frames.replaceAll("..", "-")}`,
    ...repeated("--output", [settings.output + settings.image_file_extension, ...listOf(settings.passes)]),
    ...repeated("--input", [path.dirname(settings.blendfile), ...listOf(settings.inputs)]),
    ...repeated("--fixes", settings.fixes ? [settings.fixes] : []),
    "--", settings.shot, settings.take,
  ]);
  // The job fails unless the take is safe, and this task's log then names the frames to requeue.
  const review = realmfsTask("safe-to-review", ["take", "status", "--", settings.shot, settings.take]);
  review.addCommand(author.Command("exec", { exe: "realmfs", args: ["take", "wait", "--timeout=10m", "--", settings.shot, settings.take] }));
  job.addTask(begin);
  for (const chunk of chunks) {
    const render = renderTask(settings, chunk);
    render.addDependency(begin);
    review.addDependency(render);
    job.addTask(render);
  }
  job.addTask(review);
}
