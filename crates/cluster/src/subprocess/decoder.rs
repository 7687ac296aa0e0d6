//! Decodes input chunks in a child process, so that one which crashes a decoder ends no node (journal 1361).
//!
//! ```text
//!   node ── the task, the inputs ──► child
//!        ── stored bytes of one input ──►      one input at a time, so a crash names its chunk
//!        ◄── its version and its buffers ──
//! ```
//!
//! A child lives for one round of a batch, and uses that round's memory reservation: each side gives a
//! buffer's pages back to the kernel while the other side has its contents.

use std::{
    io::{self, PipeWriter, Read, Write},
    os::{
        fd::AsFd,
        unix::process::{CommandExt, ExitStatusExt},
    },
    process::{Child, Stdio},
    sync::Arc,
    time::Duration,
};

use gridshift_failure::{Failure, FailureKind};
use gridshift_formats::{ChildError, Error, FetchedChunk, InputRead, ReadBuffers, Source, Wanted};
use gridshift_grid::{Input, Region};
use gridshift_runtime::subprocess;
use gridshift_shuffle::Task;
use gridshift_storage::{
    OsStores, RecentSince, StoreWatch, WatchedRequest, WithRecentFiles, panics,
};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, setrlimit};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// The name under which the child runs, and by which it knows what it is for.
pub(super) const PROCESS_NAME: &str = "gridshift-decoder";
/// The signals that a process brings on itself. Any other end says nothing about a chunk.
const CRASH_SIGNALS: [i32; 5] =
    [libc::SIGSEGV, libc::SIGABRT, libc::SIGBUS, libc::SIGILL, libc::SIGFPE];
/// Buffers are sent and given back in pieces of this size. It is a multiple of every size of page.
const PIECE_BYTES: usize = 256 << 10;
/// How often the child says whether it waits for a store.
const SILENCE_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// Asks for one input. What was fetched of it follows.
#[derive(Serialize, Deserialize)]
struct Request {
    input: Input,
    wanted: Option<Wanted>,
    counted: Option<Region>,
    fetched: Option<FetchedChunk>,
    /// The lengths of the buffers for the elements, the stored bytes and scratch.
    lengths: [usize; 3],
}

#[derive(Serialize, Deserialize)]
enum Reply {
    /// The buffers of the input's elements and of its stored bytes follow.
    Decoded(InputRead),
    Failed(ChildError),
    /// The child is still at work, and gets no answer for this object, if any.
    Awaiting(Option<String>),
}

/// In the node: implements [`SourceOpener::read_in_child`](gridshift_formats::SourceOpener::read_in_child).
pub(crate) fn read_in_child(
    source: &dyn Source,
    task: &[u8],
    inputs: &[Input],
    buffers: ReadBuffers,
    counted: Option<&Region>,
) -> Result<Vec<InputRead>, Error> {
    let ReadBuffers { into, stride, wanted, fetched, stored, stored_stride, scratch } = buffers;
    let mut child = start(task).map_err(|cause| interrupted(&cause))?;
    release_pages(scratch);
    let read = |(at, (input, into)): (usize, (&Input, &mut [u8]))| {
        let fetched = fetched.get(at).copied();
        let stored = fetched.map(|_| &mut stored[at * stored_stride..][..stored_stride]);
        let stored = stored.unwrap_or_default();
        let lengths = [into.len(), stored.len(), scratch.len()];
        let (wanted, counted) = (wanted.cloned(), counted.cloned());
        let request = Request { input: input.clone(), wanted, counted, fetched, lengths };
        let outcome = ask(&mut child, &request, stored, into).unwrap_or_else(|_| {
            child.kill().ok();
            let status = child.wait().map_err(|cause| interrupted(&cause))?;
            if status.signal().is_some_and(|signal| CRASH_SIGNALS.contains(&signal)) {
                return Err(ChildError::crashed(&source.name(input), &status));
            }
            Err(interrupted(&format!("{status}, at input chunk {}", source.name(input))))
        });
        Ok(outcome?)
    };
    let reads = inputs.iter().zip(into.chunks_mut(stride)).enumerate().map(read).collect();
    child.kill().and_then(|()| child.wait()).ok();
    reads
}

fn start(task: &[u8]) -> io::Result<Child> {
    let mut child = subprocess::command()?.arg0(PROCESS_NAME).stderr(Stdio::null()).spawn()?;
    // If this fails then so does the first request, which finds out why.
    send(child.stdin.as_mut().expect("it was piped"), &task).ok();
    Ok(child)
}

/// The error of a child that has ended for a `cause` other than its input. Another try may succeed.
fn interrupted(cause: &dyn std::fmt::Display) -> ChildError {
    let message = format!(
        "a process that decodes input could not finish ({cause})\n  \
         Check the nodes' limits on memory and processes."
    );
    let failure = Failure::new(FailureKind::InsufficientResources, message).into();
    ChildError { failure, is_transient: true, is_denial: false }
}

/// Has `child` decode one input. The outer error means that the child has gone.
fn ask(
    child: &mut Child,
    request: &Request,
    stored: &mut [u8],
    into: &mut [u8],
) -> io::Result<Result<InputRead, ChildError>> {
    let (to_child, from_child) =
        child.stdin.as_mut().zip(child.stdout.as_mut()).expect("they were piped");
    send(to_child, request)?;
    hand_over(to_child, fetched_bytes(request, stored, into))?;
    release_pages(into);
    let mut awaited = None;
    loop {
        match receive(from_child)? {
            Reply::Awaiting(Some(object)) => {
                awaited.get_or_insert_with(|| WatchedRequest::begin(object));
            }
            Reply::Failed(error) => return Ok(Err(error)),
            answered => {
                if let Some(request) = awaited.take() {
                    request.end(true);
                }
                if let Reply::Decoded(read) = answered {
                    from_child.read_exact(into)?;
                    from_child.read_exact(stored)?;
                    return Ok(Ok(read));
                }
            }
        }
    }
}

/// The buffer that holds what was fetched for `request`. Uncompressed chunks are fetched in place.
fn fetched_bytes<'a>(request: &Request, stored: &'a mut [u8], into: &'a mut [u8]) -> &'a mut [u8] {
    match request.fetched {
        None => &mut [],
        Some(_) if stored.is_empty() => into,
        Some(_) => stored,
    }
}

/// In the child: answers requests until the node ends it.
pub(super) fn serve() -> io::Result<()> {
    // The node may die while the child hangs in a read, and so never sees its pipe close.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(1).enable_all().build()?;
    let _inside = runtime.enter();
    let from_node = &mut io::stdin().lock();
    // `Stdout` would search all elements for the ends of lines.
    let to_node =
        Arc::new(Mutex::new(PipeWriter::from(io::stdout().as_fd().try_clone_to_owned()?)));
    let watch = StoreWatch::default();
    runtime.spawn(report_silence(watch.clone(), to_node.clone()));

    let (task, since): (Task, RecentSince) =
        postcard::from_bytes(&receive::<Vec<u8>>(from_node)?).map_err(io::Error::other)?;
    let source = task.open(|array, absent| array.open(&WithRecentFiles(&OsStores, since), absent));
    let source = source.map_err(io::Error::other)?;
    let mut buffers = [const { Vec::new() }; 3];
    loop {
        let request: Request = receive(from_node)?;
        for (buffer, len) in buffers.iter_mut().zip(request.lengths) {
            if buffer.len() != len {
                *buffer = vec![0; len];
            }
        }
        let [into, stored, scratch] = &mut buffers;
        from_node.read_exact(fetched_bytes(&request, stored, into))?;
        let Request { input, wanted, counted, fetched, lengths: [stride, stored_stride, _] } =
            request;
        let (wanted, fetched) = (wanted.as_ref(), fetched.as_slice());
        let buffers = ReadBuffers { into, stride, wanted, fetched, stored, stored_stride, scratch };
        let read = || {
            panics::catch(|| {
                source.read_and_count(std::slice::from_ref(&input), buffers, counted.as_ref())
            })
        };
        let outcome =
            StoreWatch::over_blocking(Some(watch.clone()), read).unwrap_or_else(|panic| {
                Err(panic.into_error(format!("reading input chunk {}", source.name(&input))).into())
            });
        let to_node = &mut *to_node.lock();
        match outcome {
            Ok(reads) => {
                send(to_node, &Reply::Decoded(reads[0]))?;
                hand_over(to_node, into)?;
                // The local cache takes what a read leaves there.
                hand_over(to_node, stored)?;
            }
            Err(error) => send(to_node, &Reply::Failed(ChildError::of(&error)))?,
        }
    }
}

async fn report_silence(watch: StoreWatch, to_node: Arc<Mutex<PipeWriter>>) -> io::Result<()> {
    loop {
        tokio::time::sleep(SILENCE_REPORT_INTERVAL).await;
        let silence = watch.silence();
        let awaited = silence.awaited.filter(|_| silence.duration >= SILENCE_REPORT_INTERVAL);
        send(&mut *to_node.lock(), &Reply::Awaiting(awaited))?;
    }
}

fn send(pipe: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    pipe.write_all(&[&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat())
}

fn receive<T: DeserializeOwned>(pipe: &mut impl Read) -> io::Result<T> {
    let (mut len, mut bytes) = ([0; 4], Vec::new());
    pipe.read_exact(&mut len)?;
    pipe.take(u32::from_le_bytes(len).into()).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

/// Writes `buffer` to `pipe`, and gives its pages back as it goes. Its contents are lost.
fn hand_over(pipe: &mut impl Write, buffer: &mut [u8]) -> io::Result<()> {
    let (head, aligned) = split_at_piece(buffer);
    pipe.write_all(head)?;
    aligned
        .chunks_mut(PIECE_BYTES)
        .try_for_each(|piece| pipe.write_all(piece).map(|()| release_pages(piece)))
}

/// Splits `buffer` at the first address that is a multiple of [`PIECE_BYTES`].
fn split_at_piece(buffer: &mut [u8]) -> (&mut [u8], &mut [u8]) {
    buffer.split_at_mut(buffer.as_ptr().align_offset(PIECE_BYTES).min(buffer.len()))
}

/// Gives the whole pieces in `buffer` back to the kernel until they are next written. Their contents are lost.
fn release_pages(buffer: &mut [u8]) {
    let pages = split_at_piece(buffer).1.as_chunks_mut::<PIECE_BYTES>().0.as_flattened_mut();
    if !pages.is_empty() {
        #[allow(unsafe_code)]
        // SAFETY: the pages lie inside `buffer`, which nothing else refers to, and at most become zeros.
        unsafe {
            libc::madvise(pages.as_mut_ptr().cast(), pages.len(), libc::MADV_DONTNEED);
        }
    }
}
