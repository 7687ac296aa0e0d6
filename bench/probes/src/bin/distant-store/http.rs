//! As much of HTTP/1.1 as S3's clients use: every body has a `Content-Length`.

use std::{borrow::Cow, collections::HashMap, io};

use anyhow::{Context, Result, ensure};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader},
    net::TcpStream,
};

const MAX_HEADERS: usize = 64;

pub type Stream = BufReader<TcpStream>;
/// Values by lower-case name.
type Headers = HashMap<String, String>;

pub fn buffered(stream: TcpStream) -> io::Result<Stream> {
    stream.set_nodelay(true)?;
    Ok(BufReader::with_capacity(64 << 10, stream))
}

pub struct Request {
    pub method: String,
    pub target: String,
    pub headers: Headers,
    /// The head and the body as they came, so that the signature holds when they are passed on.
    pub bytes: Vec<u8>,
}

impl Request {
    pub async fn read(client: &mut Stream) -> Result<Self> {
        let mut bytes = read_head(client).await?;
        let mut fields = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut head = httparse::Request::new(&mut fields);
        head.parse(&bytes)?;
        let (method, target) = head.method.zip(head.path).context("a request without a target")?;
        let (method, target, headers) = (method.into(), target.into(), by_name(head.headers));
        let head_bytes = bytes.len();
        bytes.resize(head_bytes + body_bytes(&headers)?, 0);
        client.read_exact(&mut bytes[head_bytes..]).await?;
        Ok(Self { method, target, headers, bytes })
    }
}

/// The head of the reply to `request`, its status, and the length of the body that follows.
pub async fn read_reply_head(
    server: &mut Stream,
    request: &Request,
) -> Result<(Vec<u8>, u16, usize)> {
    let bytes = read_head(server).await?;
    let mut fields = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut head = httparse::Response::new(&mut fields);
    head.parse(&bytes)?;
    let status = head.code.context("a reply without a status")?;
    let has_body = request.method != "HEAD" && status != 304;
    let body_bytes = if has_body { body_bytes(&by_name(head.headers))? } else { 0 };
    Ok((bytes, status, body_bytes))
}

async fn read_head(stream: &mut Stream) -> io::Result<Vec<u8>> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        if stream.read_until(b'\n', &mut head).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(head)
}

fn by_name(fields: &[httparse::Header]) -> Headers {
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    fields.iter().map(|field| (field.name.to_lowercase(), text(field.value))).collect()
}

fn body_bytes(headers: &Headers) -> Result<usize> {
    ensure!(!headers.contains_key("transfer-encoding"), "chunked bodies are not supported");
    Ok(headers.get("content-length").map_or(Ok(0), |length| length.parse())?)
}

pub struct Reply<'a> {
    pub status: u16,
    /// Lines of the head, each with its line ending.
    pub fields: String,
    pub body: Cow<'a, [u8]>,
    /// True if no delay or limit applies.
    pub is_near: bool,
}

impl Reply<'_> {
    pub fn xml(status: u16, text: String) -> Self {
        Self { status, fields: String::new(), body: text.into_bytes().into(), is_near: false }
    }

    pub fn error(status: u16, code: &str) -> Self {
        Self::xml(status, format!("<Error><Code>{code}</Code></Error>"))
    }

    pub fn head(&self) -> String {
        let Self { status, fields, body, .. } = self;
        format!("HTTP/1.1 {status} \r\nContent-Length: {}\r\n{fields}\r\n", body.len())
    }
}
