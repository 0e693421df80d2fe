# The Python package

## Problem

Analysts write NumPy and hold data frames. The package must not become a second implementation of the
protocol, the compiler or the file rules, and the Rust workspace must build where Python is absent.

## Binding

| option | verdict |
| --- | --- |
| Call the command line or the HTTP API | Rejected without a prototype. The builder would learn of an overflow only at the end, not at the line that causes it, or would need its own range analysis. |
| PyO3 over `ProgramBuilder` and `NetworkClient` | Chosen. With the stable ABI one 4.0 MB wheel serves Python 3.11 and later. |

An operation crosses the boundary as the JSON that the program file uses, so a new operation needs no
native code. Constants and inputs cross as bytes. A program over 1,000,000 values builds in about 1 ms,
and in 115 ms if it holds a constant of that length.

The crate is a workspace member, to share the lock file and the lints, and is empty without its feature
`extension`. So `cargo test --workspace` does not compile it, and only `scripts/test-all` notices when a
change to the client breaks it.

## Units

A program computes on integers, and its files spell 1250 as `12.50`. If Python passed integers through,
`exposure > 500` would mean 5.00, and `7` would mean 7.00 in a file but 0.07 in an array. So an `Array`
carries its decimal places and inserts the scaling, and all values are in units. This is the only
arithmetic that lives in Python.

A float is accepted if it is the nearest one to a decimal of at most 15 digits with the declared places.
Rounding would have been friendlier to computed columns, but would also accept a column in another unit.
`numpy.asarray` drops the mask of a masked array, so the first version would have submitted the hidden
values; they are now refused.

Outputs with decimal places are `Decimal` objects, because a float cannot hold 2^60. That is the slow
path: with 3 parties on loopback, submitting 1,000,000 values took 0.15 to 0.20 s, and fetching as many
`Decimal` outputs took 1.0 s.

## Threads, signals and processes

- A call runs on a tokio runtime, and the calling thread waits without the GIL and checks for signals every
  50 ms. Ctrl-C aborts the task, which withdraws its requests from the parties.
- The runtime's threads do not survive `fork`, where a call would hang. The runtime and each client record
  their process ID: a child starts its own runtime, and an inherited client raises an error.
- The TLS library aborts the process if a handshake runs during `exit()`, which the command line hit first.
  The package stops its runtime in `atexit`.
