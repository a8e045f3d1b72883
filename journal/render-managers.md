# Takes under Flamenco, OpenCue and Deadline

**Problem** A take needs `take begin` once, and `pin --take` around each task. Each studio would have written that again.

**Choices**

- Flamenco's job type begins the take in a first task, since the manager's scripts cannot run programs. Requeuing a whole job then runs that task again, and the name was taken.
  Going on whenever the name exists would have joined another job's take. Putting the job's id in the name would have spoilt the snapshot's name. So `take begin --job ID` may be repeated by that job.
- It has Blender overwrite, though Flamenco's own type skips the frames that exist. Those may be an older take's.
- A first version passed `begin` the chunks, joined by commas. For 100,000 frames that exceeds Linux's limit on an argument.

**Run** by a developer (a model), with Flamenco's manager and workers at c3bdec5b and Blender 3.4.1, on one machine. The scene had a texture in another directory, and the shot's path had a space.

| Job | Result |
|---|---|
| Frames 1-6 and 9 | Safe |
| The same, requeued whole | Completed |
| Blender killed, and the texture changed halfway, with four workers | Safe, and three frames that we compared had the old texture |
| The same with two workers | Flamenco failed the job at the kill, saying that no worker was left. There was no snapshot, and a fix of one frame rightly failed in its last task. |
| A fix of one frame of the safe take | Safe |
| The texture's directory not named | The task failed, and no frame was accepted |
| A name that was taken | The first task failed |

CI has no manager. `TestCases/managers` plays all three by their variables, on real mounts.
