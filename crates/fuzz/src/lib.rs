//! The harness of the fuzz targets, and the limits that they hold every decoder to (journal 048).
//!
//! ```text
//!   any bytes ──► a decoder, under an allocator that measures it ──► a value, or an error
//! ```
//!
//! **Invariant.** No input makes a decoder panic, or allocate without a bound.
//!
//! The targets are beside their decoders, in modules named `fuzz`. `cargo test` feeds each the same
//! random bytes every time, and `make fuzz` runs coverage-guided fuzzing with libFuzzer.

use std::{
    env, fs,
    path::Path,
    process,
    sync::{Mutex, Once},
    thread,
    time::{Duration, Instant},
};

use rand::{Rng, RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};

const FIXED_INPUTS: usize = 200_000;
const FIXED_MUTATIONS: usize = 5_000;
/// Boundary values of the numeric types that metadata and records are parsed into.
const BOUNDARY_NUMBERS: [&str; 12] = [
    "0",
    "1",
    "3",
    "-1",
    "255",
    "65536",
    "2147483648",
    "4294967296",
    "9223372036854775807",
    "18446744073709551615",
    "1e308",
    "0.5",
];
/// The fuzzer reports an input that takes longer.
const MAX_INPUT_TIME: Duration = Duration::from_secs(20);
/// Names the folder that the fuzzer takes its corpus from. `make fuzz` sets it.
const CORPUS_VARIABLE: &str = "GRIDSHIFT_FUZZ_CORPUS";

/// Calls a target with each input: the fuzzer's if there is one, and else fixed ones.
///
/// This is a macro because bolero names a target after the function that it is called in.
#[macro_export]
macro_rules! for_each_input {
    ($target:expr) => {
        if cfg!(fuzzing) {
            let target = $target;
            bolero::check!().for_each(|input: &[u8]| $crate::in_time(|| target(input)));
        } else {
            $crate::with_fixed_inputs($target);
        }
    };
}

/// Calls `target` with the same random inputs every time. By itself bolero takes a seed from the
/// system, and a test's result must depend only on the code.
pub fn with_fixed_inputs(mut target: impl FnMut(&[u8])) {
    let mut random = StdRng::seed_from_u64(7);
    for _ in 0..FIXED_INPUTS {
        let max_len = 1 << random.random_range(3..=12);
        let mut input = vec![0; random.random_range(0..=max_len)];
        random.fill_bytes(&mut input);
        target(&input);
    }
}

/// Calls a target with mutations of valid `seeds`: the fuzzer's if there is one, and else fixed ones.
///
/// The target returns whether it accepted the input. It must accept every seed, so that a change
/// of format cannot leave the fuzzer stuck at the first check.
#[macro_export]
macro_rules! for_each_mutation {
    ($seeds:expr, $target:expr) => {{
        let (seeds, target): (&[Vec<u8>], _) = ($seeds, $target);
        for seed in seeds {
            assert!(target(seed), "a seed is refused: {}", seed.escape_ascii());
        }
        if cfg!(fuzzing) {
            $crate::add_to_corpus(seeds);
            // By itself bolero cuts every input off after 4 KiB.
            bolero::check!()
                .with_max_len(usize::MAX)
                .for_each(|input: &[u8]| $crate::in_time(|| _ = target(input)));
        } else {
            $crate::with_fixed_mutations(seeds, |input| _ = target(input));
        }
    }};
}

/// Runs `work`, and aborts the process if that hangs, so that libFuzzer saves the input. Its own
/// timeout never fires, because the signal goes to the test harness's main thread.
pub fn in_time(work: impl FnOnce()) {
    static STARTED: Mutex<Option<Instant>> = Mutex::new(None);
    static WATCHDOG: Once = Once::new();
    let started = || STARTED.lock().expect("nothing panics under this lock");
    let watch = move || {
        while started().is_none_or(|start| start.elapsed() < MAX_INPUT_TIME) {
            thread::sleep(Duration::from_secs(1));
        }
        eprintln!("an input has taken over {MAX_INPUT_TIME:?}");
        process::abort();
    };
    WATCHDOG.call_once(|| drop(thread::spawn(watch)));
    *started() = Some(Instant::now());
    work();
    *started() = None;
}

/// Writes `seeds` to the fuzzer's corpus. They are made by code, so they follow every format.
pub fn add_to_corpus(seeds: &[Vec<u8>]) {
    let Some(corpus) = env::var_os(CORPUS_VARIABLE) else { return };
    fs::create_dir_all(&corpus).expect("the corpus can be made");
    for (number, seed) in seeds.iter().enumerate() {
        let file = Path::new(&corpus).join(format!("seed-{number}"));
        fs::write(file, seed).expect("the corpus can be written");
    }
}

/// Calls `target` with damaged copies of `seeds`, the same ones every time.
pub fn with_fixed_mutations(seeds: &[Vec<u8>], mut target: impl FnMut(&[u8])) {
    let (mut random, mut script) = (StdRng::seed_from_u64(7), [0; 9]);
    for seed in seeds.iter().cycle().take(FIXED_MUTATIONS) {
        random.fill_bytes(&mut script);
        target(&mutate(seed, &script));
        target(&with_boundary_number(seed, &mut random));
    }
}

/// `seed` with one run of digits replaced. Unlike most damage, that leaves JSON well formed.
fn with_boundary_number(seed: &[u8], random: &mut StdRng) -> Vec<u8> {
    let mut runs: Vec<_> = seed.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()).collect();
    let numbers: Vec<_> = runs.iter_mut().filter(|run| run[0].is_ascii_digit()).collect();
    if let Some(number) = numbers.into_iter().choose(random) {
        *number = BOUNDARY_NUMBERS[random.random_range(0..BOUNDARY_NUMBERS.len())].as_bytes();
    }
    runs.concat()
}

/// Runs `work` under a limit on its allocations, and returns its result.
///
/// # Panics
///
/// If `work` ever holds more than `max_bytes` of Rust's heap.
pub fn within<T>(max_bytes: u64, work: impl FnOnce() -> T) -> T {
    // `work` may catch a panic, and the symbols of its backtrace take 100 MB.
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| allocation_counter::opt_out(|| report(panic))));
    });
    let mut value = None;
    let held_bytes = allocation_counter::measure(|| value = Some(work())).bytes_max;
    assert!(held_bytes <= max_bytes, "{held_bytes} bytes were allocated, of {max_bytes}");
    value.expect("the work has run")
}

/// The bytes that a decoder may allocate for each byte of its input.
const MAX_ALLOCATED_PER_INPUT_BYTE: u64 = 128;

/// Runs `decode` on `input`, and then on the `valid` bytes with the mutations that `input` encodes.
/// Random bytes alone would seldom get past a header.
///
/// # Panics
///
/// If `decode` ever holds more than `fixed_bytes` and a multiple of what it reads.
pub fn hold(input: &[u8], valid: &[u8], fixed_bytes: u64, decode: impl Fn(&mut [u8])) {
    for mut bytes in [input.to_vec(), mutate(valid, input)] {
        let max_bytes = fixed_bytes + MAX_ALLOCATED_PER_INPUT_BYTE * bytes.len() as u64;
        let held_bytes = allocation_counter::measure(|| decode(&mut bytes)).bytes_max;
        assert!(held_bytes <= max_bytes, "{held_bytes} bytes were allocated for {bytes:?}");
    }
}

/// Mutates a copy of `valid`. The first byte of `script` gives the number of four-byte edits.
fn mutate(valid: &[u8], script: &[u8]) -> Vec<u8> {
    let mut bytes = valid.to_vec();
    let Some((edits, script)) = script.split_first() else { return bytes };
    for &[kind, low, high, byte] in script.as_chunks().0.iter().take(usize::from(edits % 8) + 1) {
        // Half of the edits go to the start, where the headers are.
        let at = usize::from(u16::from_le_bytes([low, if kind < 128 { 0 } else { high }]));
        let Some(at) = at.checked_rem(bytes.len()) else { break };
        match kind % 16 {
            0 => bytes.truncate(at),
            1 => bytes.insert(at, byte),
            2 => drop(bytes.remove(at)),
            // The largest numbers: of a fixed width, and of a variable one.
            3 | 4 => bytes[at..].iter_mut().take(8).for_each(|old| *old = byte | 0xf0),
            5 | 6 => drop(bytes.splice(at..at, vec![0xff; usize::from(byte % 10)])),
            7..=10 => bytes[at] ^= 1 << (byte % 8),
            _ => bytes[at] = byte,
        }
    }
    bytes
}

#[cfg(test)]
mod tests {
    #[test]
    #[should_panic(expected = "bytes were allocated")]
    fn a_decoder_that_believes_a_length_is_caught() {
        super::hold(&[0, 15, 0, 0, 200], &[1], 1 << 10, |bytes| {
            std::hint::black_box(vec![0_u8; usize::from(bytes[0]) << 10]);
        });
    }
}
