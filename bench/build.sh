#!/bin/bash
# bench/build.sh COMMIT...: builds each commit as target/builds/COMMIT, for the benchmarks that compare builds.
set -eu
builds=$PWD/target/builds
for commit; do
    mkdir -p "$builds/$commit.src"
    [ -f "$builds/$commit.src/Cargo.toml" ] || git archive "$commit" | tar -x -C "$builds/$commit.src"
    (cd "$builds/$commit.src" && cargo build --quiet --release --locked --target-dir target -p gridshift)
    mv "$builds/$commit.src/target/release/gridshift" "$builds/$commit"
    rm -r "$builds/$commit.src"
    # The first baseline has no result cache, so a wrapper drops the option that sizes it.
    if ! "$builds/$commit" node --help | grep -q -e '--cache '; then
        mv "$builds/$commit" "$builds/$commit.bin"
        cat > "$builds/$commit" <<'WRAPPER'
#!/bin/bash
for option; do
    shift
    [[ $option == --cache=* ]] || set -- "$@" "$option"
done
exec "$0.bin" "$@"
WRAPPER
        chmod +x "$builds/$commit"
    fi
done
