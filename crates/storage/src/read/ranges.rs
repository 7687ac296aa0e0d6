//! Reading further byte ranges of an object, in the version that a first read has found.

use std::fs::File;

use futures::{StreamExt, TryStreamExt, stream};

use super::{
    BodyReader, ByteSpan, ObjectBody, ObjectReader, ReadBackend, download::requests_for, from_io,
    read_in_steps,
};
use crate::{Error, Result, Version, WatchedRequest};

/// A caller has reserved memory for the response to each of its large ranges. In that room fit
/// shorter ranges of this many bytes together.
const BYTES_PER_LARGE_RANGE: usize = 512 << 10;
/// What a connection takes of that room, however short its range is.
const CONNECTION_BYTES: usize = 32 << 10;

/// One version of an object. Reading it fails with [`Error::Changing`] once that version has gone.
pub struct OpenObject<'a> {
    objects: &'a ObjectReader,
    key: &'a str,
    version: Version,
    file: Option<File>,
}

impl<'a> ObjectBody<'a> {
    /// A handle for reading other ranges of the same version.
    pub fn keep_open(&self) -> Result<OpenObject<'a>> {
        let Self { objects, key, version, .. } = *self;
        let file = match &self.content {
            BodyReader::File { file, .. } => Some(file.try_clone()),
            BodyReader::Download(..) => None,
        };
        let file = file.transpose().map_err(|error| objects.failed(key, from_io(error)))?;
        Ok(OpenObject { objects, key, version, file })
    }
}

impl OpenObject<'_> {
    /// Fills each buffer with the bytes from its offset on. They must lie inside the object.
    ///
    /// The bytes of a [recent](Version::is_recent) object can change under one version, so for such an
    /// object the caller must hash them.
    pub async fn read(&self, ranges: Vec<(u64, &mut [u8])>) -> Result<()> {
        let Self { objects, key, version, .. } = *self;
        match (&objects.backend, &self.file) {
            (ReadBackend::FileReader(files), Some(file)) if !ranges.is_empty() => {
                let request = WatchedRequest::begin(objects.address(key));
                let outcome =
                    ranges.into_iter().try_for_each(|(at, into)| read_in_steps(file, at, into));
                let now = file.metadata().and_then(|file| files.version(key, &file.into()));
                request.end(outcome.is_ok());
                let failed = |error| objects.failed(key, from_io(error));
                if now.map_err(failed)? != version {
                    return Err(self.changed());
                }
                outcome.map_err(failed)
            }
            (ReadBackend::FileReader(_), _) => Ok(()),
            (ReadBackend::Store(remote), _) => {
                let (mut requests, mut longest) = (Vec::new(), 0);
                for (start, into) in ranges {
                    let step = into.len().div_ceil(requests_for(into.len() as u64) as usize).max(1);
                    longest = longest.max(step);
                    requests.extend((start..).step_by(step).zip(into.chunks_mut(step)));
                }
                let short_ranges = BYTES_PER_LARGE_RANGE / (CONNECTION_BYTES + longest);
                let at_once = remote.max_ranges * short_ranges.max(1);
                let download = |(start, into)| self.download(start, into);
                stream::iter(requests).map(Ok).try_for_each_concurrent(at_once, download).await
            }
        }
    }

    async fn download(&self, start: u64, into: &mut [u8]) -> Result<()> {
        let len = into.len() as u64;
        match self.objects.get(self.key, ByteSpan::Range(start..start + len)).await {
            Ok(Some(body)) if (body.version, body.len) == (self.version, len) => {
                body.read_into(into).await.map(drop)
            }
            // A store refuses a range that begins past the end of a shorter version.
            Err(error)
                if error.is_transient()
                    || self.objects.version(self.key).await? == self.version =>
            {
                Err(error)
            }
            _ => Err(self.changed()),
        }
    }

    fn changed(&self) -> Error {
        Error::Changing(self.objects.address(self.key))
    }
}
