//! An S3 server for the backup. It runs on the clients' host, so a machine that is cut off from them loses it too.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use ledgerline_rig::network::Network;
use rustix::process::{Pid, Signal, kill_process};

pub const CREDENTIALS: [(&str, &str); 2] =
    [("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "secret")];
const PORT: u16 = 9000;

/// It ends with the sandbox.
pub struct S3Server(Child);

impl S3Server {
    pub fn start(program: &Path) -> Result<S3Server> {
        let mut command = Command::new(program);
        command.args(["--host", &Network::clients_ip().to_string(), "--port", &PORT.to_string()]);
        let process = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn();
        let server = S3Server(process.context("cannot start the S3 server")?);
        for _ in 0..600 {
            if make_bucket().is_ok_and(|answer| answer.contains(" 200 ")) {
                return Ok(server);
            }
            sleep(Duration::from_millis(100));
        }
        bail!("the S3 server makes no bucket")
    }

    pub fn url(&self) -> String {
        format!("s3://bucket/backup?endpoint=http://{}:{PORT}", Network::clients_ip())
    }

    pub fn signal(&self, signal: Signal) {
        // If it has died, the backup's check says so.
        let _ = kill_process(Pid::from_child(&self.0), signal);
    }
}

fn make_bucket() -> io::Result<String> {
    let (ip, mut answer) = (Network::clients_ip(), String::new());
    let mut stream = TcpStream::connect((ip, PORT))?;
    write!(stream, "PUT /bucket HTTP/1.0\r\nHost: {ip}:{PORT}\r\nContent-Length: 0\r\n\r\n")?;
    stream.read_to_string(&mut answer).map(|_| answer)
}
