//! A real S3 server on a free loopback port, for as long as a test holds it.

use std::{
    net::{SocketAddr, TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    time::Duration,
};

use tempfile::TempDir;

pub const BUCKET: &str = "bucket";
pub const ACCESS_KEY: &str = "tester";
pub const SECRET_KEY: &str = "not-a-secret";

const PROGRAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../.tools/bin/versitygw");

pub struct S3Server {
    pub endpoint: String,
    process: Child,
    _data: TempDir,
}

impl S3Server {
    pub fn start() -> Self {
        let data = TempDir::new().unwrap();
        std::fs::create_dir(data.path().join(BUCKET)).unwrap();
        let address = free_port();
        let process = Command::new(PROGRAM)
            .args(["--port", &address.to_string(), "--quiet", "--keep-alive", "posix"])
            .arg(data.path())
            .envs([("ROOT_ACCESS_KEY", ACCESS_KEY), ("ROOT_SECRET_KEY", SECRET_KEY)])
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .expect("the S3 server is not installed: run `make tools`");
        let mut server = Self { endpoint: format!("http://{address}"), process, _data: data };
        while TcpStream::connect(address).is_err() {
            assert!(server.process.try_wait().unwrap().is_none(), "the S3 server did not start");
            std::thread::sleep(Duration::from_millis(10));
        }
        server
    }
}

/// Left in `TIME_WAIT`, so that for a minute only who asks for it by number can get it.
fn free_port() -> SocketAddr {
    let probe = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = probe.local_addr().unwrap();
    let _closes_last = TcpStream::connect(address).unwrap();
    drop(probe.accept().unwrap());
    address
}

impl Drop for S3Server {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).expect("the server is our child");
    }
}
