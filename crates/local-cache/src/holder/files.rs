//! Moving the records of one request between a buffer and their files. All of this blocks.
//!
//! One call fills or empties a whole buffer, whether that is a part of one large chunk or many
//! small ones, so the number of changes of thread follows the bytes.

use std::{
    collections::VecDeque,
    io::{ErrorKind, Read, Write},
    sync::Arc,
};

use super::Holder;
use crate::{ChunkKey, wire::RecordLabel};

/// Makes the part of a get's response that holds the records.
pub(super) struct RecordReader {
    holder: Arc<Holder>,
    /// The records that have not begun, and their lengths.
    queue: VecDeque<(ChunkKey, u64)>,
    /// `None` once a read has failed. The rest is then zeros, which fail the checksum.
    file: Option<Box<dyn Read + Send>>,
    left_bytes: u64,
}

impl RecordReader {
    pub fn new(holder: Arc<Holder>, queue: VecDeque<(ChunkKey, u64)>) -> Self {
        Self { holder, queue, file: None, left_bytes: 0 }
    }

    pub fn is_done(&self) -> bool {
        self.left_bytes == 0 && self.queue.is_empty()
    }

    /// Puts the next bytes at the start of `buffer`, and returns how many.
    pub fn fill(&mut self, buffer: &mut [u8]) -> usize {
        let mut filled = 0;
        while !self.is_done() && buffer.len() - filled >= size_of::<u64>() {
            let rest = &mut buffer[filled..];
            filled += if self.left_bytes == 0 { self.begin_record(rest) } else { self.read(rest) };
        }
        filled
    }

    fn begin_record(&mut self, into: &mut [u8]) -> usize {
        let Some((key, len)) = self.queue.pop_front() else { return 0 };
        self.file =
            self.holder.disk.open(key).inspect_err(|error| self.holder.on_read_error(error)).ok();
        self.left_bytes = if self.file.is_some() { len } else { 0 };
        into[..size_of::<u64>()].copy_from_slice(&self.left_bytes.to_le_bytes());
        size_of::<u64>()
    }

    fn read(&mut self, into: &mut [u8]) -> usize {
        let len = self.left_bytes.min(into.len() as u64) as usize;
        if let Some(Err(error)) = self.file.as_mut().map(|file| file.read_exact(&mut into[..len])) {
            self.holder.on_read_error(&error);
            self.file = None;
        }
        if self.file.is_none() {
            into[..len].fill(0);
        }
        self.left_bytes -= len as u64;
        len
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
