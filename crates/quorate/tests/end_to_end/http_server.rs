//! A `quorate serve` process and an HTTP client for it.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use ureq::http::{HeaderMap, Request};

use crate::command::{TIMEOUT, build_command};
use crate::harness::TestCluster;

pub struct TestServer {
    pub process: Child,
    log_path: PathBuf,
    pub address: String,
    pub authorization: String,
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: String,
}

impl Reply {
    #[track_caller]
    pub fn expect_success(self) -> Self {
        assert!((200..300).contains(&self.status), "{self:?}");
        self
    }

    #[track_caller]
    pub fn parse_json(self) -> Value {
        serde_json::from_str(&self.expect_success().body).unwrap()
    }

    /// Checks the status, the error code, and that the message names `cause`.
    #[track_caller]
    pub fn expect_error(self, status: u16, code: &str, cause: &str) -> Value {
        let error: Value = serde_json::from_str(&self.body).unwrap();
        assert_eq!(
            (self.status, error["code"].as_str()),
            (status, Some(code)),
            "{error}"
        );
        assert!(
            error["message"].as_str().unwrap().contains(cause),
            "{error}"
        );
        error
    }
}

impl TestServer {
    /// Starts the server of `member` on a free port, with every log level enabled.
    pub fn start_server(cluster: &TestCluster, member: &str) -> Self {
        let directory = cluster.get_directory().join(member);
        let arguments = "serve --config client.toml --listen 127.0.0.1:0";
        let mut command = build_command(&directory, arguments);
        let log = File::create(directory.join("serve.log")).unwrap();
        command.env("QUORATE_LOG", "trace").stderr(log);
        Self::start_command(command, &directory)
    }

    /// Runs the `command` of a server for the member in `directory`.
    pub fn start_command(mut command: Command, directory: &Path) -> Self {
        let log_path = directory.join("serve.log");
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(process.stdout.take().unwrap())
            .lines()
            .next();
        let line = line.unwrap().unwrap();
        let token = fs::read_to_string(directory.join("api.token")).unwrap();
        Self {
            process,
            log_path,
            address: line.split('/').nth(2).unwrap().to_owned(),
            authorization: format!("Bearer {}", token.trim()),
        }
    }

    /// Sends `request_line`, such as `GET /healthz`, with only the given headers.
    pub fn send_request(&self, request_line: &str, headers: &[(&str, &str)], body: &[u8]) -> Reply {
        let (method, path) = request_line.split_once(' ').unwrap();
        let request = Request::builder()
            .method(method)
            .uri(format!("http://{}{path}", self.address));
        let request = (headers.iter()).fold(request, |request, &(name, value)| {
            request.header(name, value)
        });
        let config = ureq::config::Config::builder()
            .http_status_as_error(false)
            .proxy(None);
        let agent = config.timeout_global(Some(2 * TIMEOUT)).build().new_agent();
        let response = match body {
            [] => agent.run(request.body(()).unwrap()),
            _ => agent.run(request.body(body).unwrap()),
        };
        let (parts, mut body) = response.unwrap().into_parts();
        Reply {
            status: parts.status.as_u16(),
            headers: parts.headers,
            body: body.read_to_string().unwrap(),
        }
    }

    /// Sends an authenticated request with a long timeout. A body that starts with `[` is JSON.
    pub fn call_api(&self, request_line: &str, body: &str) -> Reply {
        let request_line = match (
            request_line.contains("timeout="),
            request_line.contains('?'),
        ) {
            (true, _) => request_line.to_owned(),
            (false, true) => format!("{request_line}&timeout={TIMEOUT:?}"),
            (false, false) => format!("{request_line}?timeout={TIMEOUT:?}"),
        };
        let content_type = if body.starts_with('[') {
            "application/json"
        } else {
            "text/csv"
        };
        let headers = [
            ("authorization", &*self.authorization),
            ("content-type", content_type),
        ];
        self.send_request(&request_line, &headers, body.as_bytes())
    }

    /// Declares a body of `size_bytes`, sends none of it, and returns the status line.
    pub fn declare_body(&self, path: &str, authorization: &str, size_bytes: usize) -> String {
        let mut stream = TcpStream::connect(&self.address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let headers = format!("Host: localhost\r\nAuthorization: {authorization}");
        write!(
            stream,
            "PUT {path} HTTP/1.1\r\n{headers}\r\nContent-Length: {size_bytes}\r\n\r\n"
        )
        .unwrap();
        BufReader::new(stream).lines().next().unwrap().unwrap()
    }

    /// Sends SIGTERM, checks the exit status, and returns the log.
    pub fn stop_server(mut self) -> String {
        kill_process(Pid::from_child(&self.process), Signal::TERM).unwrap();
        assert!(self.process.wait().unwrap().success());
        fs::read_to_string(&self.log_path).unwrap()
    }
}

impl Drop for TestServer {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
