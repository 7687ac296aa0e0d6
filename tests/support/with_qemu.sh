#!/bin/sh
# Runs a command that may start aarch64 programs. QEMU is registered for them in a user namespace, so
# nothing changes for the rest of the machine.
set -eu
if [ -z "${IS_IN_NAMESPACE:-}" ]; then
    IS_IN_NAMESPACE=1 QEMU_LD_PREFIX=/usr/aarch64-linux-gnu exec unshare --map-root-user --mount "$0" "$@"
fi
magic='\x7fELF\x02\x01\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02\x00\xb7\x00'
mask='\xff\xff\xff\xff\xff\xff\xff\x00\xff\xff\xff\xff\xff\xff\xff\xff\xfe\xff\xff\xff'
mount -t binfmt_misc none /proc/sys/fs/binfmt_misc
printf '%s' ":aarch64:M::$magic:$mask:$(command -v qemu-aarch64-static):F" > /proc/sys/fs/binfmt_misc/register
exec "$@"
