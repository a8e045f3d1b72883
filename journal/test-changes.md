# Changes to the fault tests and their judge

When a fault test fails, we fix the system. A test changes only if it was wrong or too weak, and its replacement
must be at least as strict. Each entry says what changed, why, and who read it. A second reader is somebody who did
not write the change.

