# 144: Wheels for old glibc and for ARM

Subsystem: Code structure, packaging and documents

## The problem

Installing Gridshift took a Rust compiler. Clusters run old distributions, and the claim of the same bytes on every machine had been tested only on x86-64.

## The choice

maturin links with Zig against glibc 2.17, so no container is needed, and the same command cross-compiles. The wheel is built from the sdist, which tests that too.
The package has no extension module, so one wheel for each processor serves every Python.

| Check, for 0.4.0 | Result |
|---|---|
| auditwheel, x86-64 and aarch64 | `manylinux_2_17` |
| A job in a root file system that has only Debian 11's glibc 2.31 and a shell | Committed |
| The kernels' tests for aarch64, under QEMU 7.2 | Pass |
| The recorded results with the aarch64 wheel, under QEMU | All have the bytes that were recorded on x86-64 |

Nothing has run on glibc 2.17 itself or on a real ARM processor, whose weaker memory ordering QEMU does not show. The release workflow does both, and has been checked only against its schema.
