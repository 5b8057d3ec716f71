# Continuous integration in 20 minutes

## Problem

`.ci/run` took 40 to 60 minutes on 32 cores, and stopped at its first failure. Its groups ran in turn, and each installed and compiled
again. `cargo run --release -- dev` took five to eight minutes, most of it in fat link-time optimization (LTO) on one core.
