//! Moving the records of one request between a buffer and their files. All of this blocks.
//!
//! One call fills or empties a whole buffer, whether that is a part of one large chunk or many
//! small ones, so the number of changes of thread follows the bytes.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Read, SeekFrom, Write},
    ops::Range,
    sync::Arc,
};

use gridshift_grid::index::length;

use super::Holder;
use crate::{CacheFile, ChunkKey, ChunkQuery, wire::RecordLabel};

/// Makes the part of a get's response that holds the records.
pub(super) struct RecordReader {
    holder: Arc<Holder>,
    /// The records that have not begun, and the lengths of their files.
    queue: VecDeque<(ChunkQuery, u64)>,
    /// `None` once a read has failed. The rest is then zeros, which fail the checksum.
    file: Option<Box<dyn CacheFile>>,
    /// What is left to send of the present record: its length and header, and then parts of its file.
    prefix: VecDeque<u8>,
    spans: VecDeque<Range<u64>>,
}

impl RecordReader {
    pub fn new(holder: Arc<Holder>, queue: VecDeque<(ChunkQuery, u64)>) -> Self {
        Self { holder, queue, file: None, prefix: VecDeque::new(), spans: VecDeque::new() }
    }

    pub fn is_done(&self) -> bool {
        self.prefix.is_empty() && self.spans.is_empty() && self.queue.is_empty()
    }

    /// Puts the next bytes at the start of `buffer`, and returns how many.
    pub fn fill(&mut self, buffer: &mut [u8]) -> usize {
        let mut filled = 0;
        while !self.is_done() && filled < buffer.len() {
            let rest = &mut buffer[filled..];
            if !self.prefix.is_empty() {
                filled += self.prefix.read(rest).unwrap_or(0);
            } else if let Some(span) = self.spans.pop_front() {
                filled += self.read(span, rest);
            } else if let Some((query, len)) = self.queue.pop_front()
                && let Err(error) = self.begin_record(&query, len)
            {
                self.holder.on_read_error(&error);
                self.prefix = 0_u64.to_le_bytes().into();
            }
        }
        filled
    }

    fn begin_record(&mut self, query: &ChunkQuery, file_len: u64) -> io::Result<()> {
        let (mut file, mut header) = (self.holder.disk.open(query.key)?, query.empty_header());
        file.read_exact(&mut header.0)?;
        let skipped = header.0.len() as u64;
        let in_file = |run| {
            let span = header.span(run).filter(|span| span.end <= file_len.saturating_sub(skipped));
            span.map(|span| skipped + span.start..skipped + span.end)
                .ok_or(ErrorKind::UnexpectedEof)
        };
        self.spans = query.runs.iter().map(in_file).collect::<Result<_, _>>()?;
        let len = skipped + self.spans.iter().map(length).sum::<u64>();
        self.prefix = [&len.to_le_bytes()[..], &header.0].concat().into();
        self.file = Some(file);
        Ok(())
    }

    /// Reads as much of `span` as fits, and returns how much that is.
    fn read(&mut self, span: Range<u64>, into: &mut [u8]) -> usize {
        let len = length(&span).min(into.len() as u64);
        let into = &mut into[..len as usize];
        if let Some(file) = &mut self.file
            && let Err(error) =
                file.seek(SeekFrom::Start(span.start)).and_then(|_| file.read_exact(into))
        {
            self.holder.on_read_error(&error);
            self.file = None;
        }
        if self.file.is_none() {
            into.fill(0);
        }
        if len < length(&span) {
            self.spans.push_front(span.start + len..span.end);
        }
        into.len()
    }
}

/// Writes the records of a put that are admitted, and skips the others.
pub(super) struct RecordWriter {
    holder: Arc<Holder>,
    /// The records that have not begun.
    queue: VecDeque<RecordLabel>,
    /// `None` while a record is skipped.
    file: Option<(ChunkKey, Box<dyn Write + Send>)>,
    left_bytes: u64,
}

impl RecordWriter {
    pub fn new(holder: Arc<Holder>, labels: Vec<RecordLabel>) -> Self {
        Self { holder, queue: labels.into(), file: None, left_bytes: 0 }
    }

    /// Takes the next bytes of the put.
    pub fn consume(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.left_bytes == 0 {
                let Some(label) = self.queue.pop_front() else { return };
                self.file = self.holder.create(label).map(|file| (label.key, file));
                self.left_bytes = label.len;
            }
            let (part, rest) = bytes.split_at(self.left_bytes.min(bytes.len() as u64) as usize);
            if let Some(Err(error)) = self.file.as_mut().map(|(_, file)| file.write_all(part)) {
                self.holder.on_write_error(&error);
                self.end_record(false);
            }
            (bytes, self.left_bytes) = (rest, self.left_bytes - part.len() as u64);
            if self.left_bytes == 0 {
                self.end_record(true);
            }
        }
    }

    fn end_record(&mut self, is_complete: bool) {
        if let Some((key, _)) = self.file.take() {
            self.holder.index.lock().end_write(key, is_complete);
        }
    }
}

impl Drop for RecordWriter {
    fn drop(&mut self) {
        self.end_record(false);
    }
}

/// Whether `kind` says that one file is lost or short, and nothing about the disk.
pub(super) fn is_about_one_file(kind: ErrorKind) -> bool {
    matches!(kind, ErrorKind::NotFound | ErrorKind::UnexpectedEof)
}
