// Stands in for Flamenco's manager: prints a job's commands in order, as shell. The arguments are the job type, and the job as JSON.
"use strict";
const fs = require("node:fs");
const path = require("node:path");
const vm = require("node:vm");

const author = {
  Task: (name) => ({ name, commands: [], after: [], addCommand(c) { this.commands.push(c); }, addDependency(t) { this.after.push(t); } }),
  Command: (_, given) => [given.exe, ...given.argsBefore || [], ...given.blendfile ? [given.blendfile] : [], ...given.args],
};
const frameChunker = (frames) => frames.replaceAll("..", "-").split(",").map((chunk) => chunk.trim());
const tasks = [];
const job = { ...JSON.parse(process.argv[3]), addTask: (task) => tasks.unshift(task) };
vm.runInNewContext(`${fs.readFileSync(process.argv[2], "utf8")}; compileJob(job)`, { author, frameChunker, path, job });

// Only their dependencies put the tasks in order.
const printed = new Set();
function print(task) {
  if (!printed.has(task)) {
    printed.add(task);
    task.after.forEach(print);
    task.commands.forEach((words) => console.log(words.map((word) => `'${word.replace("{blender}", "blender")}'`).join(" ")));
  }
}
tasks.forEach(print);
