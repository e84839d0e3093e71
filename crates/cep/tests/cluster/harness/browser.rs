//! Clients of the HTTP interface: plain requests, and headless Chromium.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, ChildStdout, Command, Stdio};

use serde_json::{Value, json};
use tempfile::TempDir;

use super::wait_until;

/// Returns the whole response to `GET path`.
pub fn fetch_page(address: &str, path: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

/// One tab, driven by the DevTools protocol over a pipe.
pub struct Browser {
    child: Child,
    replies: BufReader<ChildStdout>,
    session_id: Option<Value>,
    _profile: TempDir,
}

impl Browser {
    /// Opens `url`, or returns `None` without Chromium.
    pub fn open(url: &str) -> Option<Self> {
        let program = std::env::var_os("CHROMIUM").unwrap_or_else(|| "chromium".into());
        if Command::new(&program).arg("--version").output().is_err() {
            eprintln!("skipped: chromium is not installed");
            return None;
        }
        let profile = TempDir::new().unwrap();
        // Chromium reads commands from descriptor 3, and writes replies to descriptor 4.
        let script = r#"exec "$0" "$@" --headless --disable-gpu --disable-quic --no-first-run \
            --disable-background-networking --disable-component-update --disable-sync \
            --remote-debugging-pipe 3<&0 4>&1 >/dev/null 2>&1"#;
        let mut child = Command::new("sh")
            .args(["-c", script])
            .arg(program)
            .arg(format!("--user-data-dir={}", profile.path().display()))
            // Chromium refuses to use its sandbox as root.
            .args(
                rustix::process::geteuid()
                    .is_root()
                    .then_some("--no-sandbox"),
            )
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut browser = Self {
            replies: BufReader::new(child.stdout.take().unwrap()),
            child,
            session_id: None,
            _profile: profile,
        };
        let mut target = browser.call("Target.createTarget", json!({ "url": url }));
        target["flatten"] = true.into();
        browser.session_id =
            Some(browser.call("Target.attachToTarget", target)["sessionId"].take());
        Some(browser)
    }

    /// Returns the value of the JavaScript `expression`, or null if it throws.
    pub fn evaluate(&mut self, expression: &str) -> Value {
        let parameters = json!({ "expression": expression, "returnByValue": true });
        self.call("Runtime.evaluate", parameters)["result"]["value"].take()
    }

    /// Waits until the visible text contains `fragment`.
    #[track_caller]
    pub fn wait_for_text(&mut self, fragment: &str) {
        let expression = format!("document.body.innerText.includes({})", json!(fragment));
        wait_until(fragment, || self.evaluate(&expression) == true);
    }

    fn call(&mut self, method: &str, parameters: Value) -> Value {
        let mut command = json!({ "id": 1, "method": method });
        command["params"] = parameters;
        if let Some(session_id) = &self.session_id {
            command["sessionId"] = session_id.clone();
        }
        write!(self.child.stdin.as_ref().unwrap(), "{command}\0").unwrap();
        loop {
            let mut bytes = Vec::new();
            self.replies.read_until(0, &mut bytes).unwrap();
            bytes.pop().expect("Chromium has exited");
            let mut message: Value = serde_json::from_slice(&bytes).unwrap();
            if message["id"] == 1 {
                return message["result"].take();
            }
        }
    }
}

impl Drop for Browser {
    /// Chromium exits at the end of its input, which `wait` closes.
    fn drop(&mut self) {
        let _ = self.child.wait();
    }
}
