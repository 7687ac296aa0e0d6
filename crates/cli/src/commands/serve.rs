//! `gridshift serve`: runs one command after another, so that a question costs no new process (journal 1520).
//!
//! A request on stdin is a line with the length of each argument, and then the arguments. The command
//! prints what it would print by itself. Nothing about a source is kept from one command to the next.

use std::{
    ffi::OsString,
    io::{self, BufRead},
    os::unix::ffi::OsStringExt,
    sync::mpsc,
};

/// The arguments of each request. The process ends as soon as stdin closes, also during a command.
/// The kernel closes that however the parent ends.
pub fn requests() -> io::Result<impl Iterator<Item = Vec<OsString>>> {
    let (sender, requests) = mpsc::sync_channel(1);
    std::thread::Builder::new().name("stdin".into()).spawn(move || {
        let mut stdin = io::stdin().lock();
        while next_request(&mut stdin).is_some_and(|request| sender.send(request).is_ok()) {}
        std::process::exit(0);
    })?;
    Ok(requests.into_iter())
}

/// `None` at the end of `input`, or if that holds no request.
fn next_request(input: &mut impl BufRead) -> Option<Vec<OsString>> {
    let lengths = input.lines().next()?.ok()?;
    let argument = |len: &str| {
        let mut bytes = vec![0; len.parse::<u32>().ok()? as usize];
        input.read_exact(&mut bytes).ok()?;
        Some(OsString::from_vec(bytes))
    };
    lengths.split(' ').map(argument).collect()
}

#[test]
fn an_argument_may_hold_any_bytes() {
    let mut input = &b"4 0 3\nplan\n\0 2\nx"[..];
    assert_eq!(next_request(&mut input).unwrap(), ["plan", "", "\n\0 "]);
    assert_eq!(next_request(&mut input), None);
}
