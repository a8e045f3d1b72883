# Against the release of level 3

`25af57f8` and `bd3f0ca6` ran in turn, three times each, on quiet virtual machines with 32 cores: `SCALE=0.2 SETTLE=0.5 scripts/compare`, with default mounts.
MooseFS ran beside each, and its column has the runs beside `25af57f8`. Times are in ms. No answer was wrong.

| | bd3f0ca6 | 25af57f8 | MooseFS | Over MooseFS | Target |
|---|---|---|---|---|--:|
| `burst`, p99 | 62.5, 57.5, 54.2 | 32.6, 31.4, 33.6 | 26.1, 25.9, 29.9 | 1.25, 1.21, 1.12 | 0.9 |
| Its longest save | 74, 87, 72 | 42, 43, 42 | 31, 31, 32 | | |
| A first task | 1,464, 1,252, 1,466 | 940, 898, 1,051 | 505, 451, 487 | 1.86, 1.99, 2.16 | |
| A second | 1,322, 1,368, 1,501 | 888, 852, 985 | 414, 391, 376 | 2.14, 2.18, 2.62 | 2.5 |
| A third | 1,535, 1,407, 1,596 | 923, 869, 917 | 376, 399, 378 | 2.45, 2.18, 2.43 | 2.5 |
| A first pinned task | 166, 169, 152 | 161, 149, 177 | | 0.32, 0.33, 0.36 | 0.25 |
| A third | 57, 52, 64 | 53, 53, 47 | | 0.14, 0.13, 0.13 | 0.12 |
| **On a second machine:** `burst` with TLS, p99 | 73, 81, 178 | 33.1, 37.4, 42.4 | | | |
| 24 MiB as an EXR | 117, 108, 116 | 96, 100, 105 | 209, 190, 214 | 0.46, 0.53, 0.49 | 0.33 |
| 1 MiB by rename | 17.6, 17.9, 18.2 | 16.1, 15.7, 16.8 | 15.1, 14.1, 17.4 | 1.07, 1.12, 0.97 | 0.8 |
| 16 MiB in 4 KiB writes | 254, 255, 161 | 194, 151, 257 | 412, 357, 444 | 0.47, 0.42, 0.58 | |
| `tar -x` | 2,744, 2,964, 3,219 | 2,115, 2,001, 2,556 | 872, 950, 880 | 2.43, 2.11, 2.90 | 1.8 |
| That tree walked, cold | 245, 276, 313 | 245, 214, 275 | 29, 31, 32 | 8.5, 7.0, 8.7 | |
| and read | 581, 660, 790 | 517, 502, 610 | 252, 259, 255 | 2.05, 1.94, 2.39 | |
| and removed | 818, 743, 856 | 730, 812, 714 | 109, 125, 108 | 6.7, 6.5, 6.6 | |

Beside `bd3f0ca6`, MooseFS's p99 was 32.5, 26.9 and 53.7. Only the warm task meets its target, in five figures of six.
What bounds the others is in [several readers](several-readers.md), [a small save](what-bounds-a-small-save.md), [large frames](large-frames.md) and [round trips](cheaper-round-trips.md).
