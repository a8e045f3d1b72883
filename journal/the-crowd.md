# The crowd

Thousands of nodes start a task at one instant, and other nodes' saves should not notice. [The architecture](../docs/architecture.md#a-launch) has the design.
