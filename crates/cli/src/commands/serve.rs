//! `gridshift serve`: runs one command after another, so that a question costs no new process (journal 1520).
//!
//! A request on stdin is a line with the length of each argument, and then the arguments. After a `;` the
//! line may have the lengths of attachments, which follow the arguments (journal 4642).
//!
//! The command prints what it would print by itself. Nothing about a source is kept from one command to the next.

use std::{
    ffi::OsString,
    io::{self, BufRead},
    os::unix::ffi::OsStringExt,
    sync::mpsc,
};

/// One command.
#[derive(Debug, PartialEq, Eq)]
pub struct Request {
    pub arguments: Vec<OsString>,
    /// The chunks of the large literals in its plan.
    pub attachments: Vec<Vec<u8>>,
}

/// Each request. The process ends as soon as stdin closes, also during a command.
/// The kernel closes that however the parent ends.
pub fn requests() -> io::Result<impl Iterator<Item = Request>> {
    let (sender, requests) = mpsc::sync_channel(1);
    std::thread::Builder::new().name("stdin".into()).spawn(move || {
        let mut stdin = io::stdin().lock();
        while next_request(&mut stdin).is_some_and(|request| sender.send(request).is_ok()) {}
        std::process::exit(0);
    })?;
    Ok(requests.into_iter())
}

/// `None` at the end of `input`, or if that holds no request.
fn next_request(input: &mut impl BufRead) -> Option<Request> {
    let line = input.lines().next()?.ok()?;
    let (arguments, attachments) = line.split_once(';').unwrap_or((&line, ""));
    let mut read = |len: &str| {
        let mut bytes = vec![0; len.parse::<u32>().ok()? as usize];
        input.read_exact(&mut bytes).ok()?;
        Some(bytes)
    };
    let argument = |len| read(len).map(OsString::from_vec);
    let arguments = arguments.split(' ').map(argument).collect::<Option<_>>()?;
    let attachments = attachments.split_whitespace().map(read).collect::<Option<_>>()?;
    Some(Request { arguments, attachments })
}

#[test]
fn an_argument_may_hold_any_bytes() {
    let mut input = &b"4 0 3\nplan\n\0 1;2 1\nxyz\n2\nx"[..];
    assert_eq!(next_request(&mut input).unwrap().arguments, ["plan", "", "\n\0 "]);
    assert_eq!(next_request(&mut input).unwrap().attachments, [&b"yz"[..], b"\n"]);
    assert_eq!(next_request(&mut input), None);
}
