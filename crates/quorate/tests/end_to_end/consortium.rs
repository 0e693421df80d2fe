//! Organizations that set themselves up as `docs/deployment.md` describes, without `cluster up`.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::{Child, Stdio};

use quorate::cluster::allocate_addresses;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::command::{Outcome, TIMEOUT, build_command, run_quorate, wait_until};
use crate::harness::ClusterPermit;

pub const BANKS: [&str; 4] = ["alder", "birch", "cedar", "deodar"];
/// It sorts before the banks, and is not the name that the default policy has.
pub const DESK: &str = "a-desk";

/// Each organization has a subdirectory of the commands' working directory.
pub struct Consortium {
    pub addresses: Vec<SocketAddr>,
    pub fingerprint: String,
    parties: BTreeMap<String, Child>,
    directory: TempDir,
    _permit: ClusterPermit,
}

impl Consortium {
    /// Writes all files. The last bank is behind NAT: it does not listen on its roster address.
    pub fn create_members() -> Self {
        let permit = ClusterPermit::acquire_permit();
        let mut addresses = allocate_addresses(BANKS.len() + 1).unwrap();
        for (address, number) in addresses.iter_mut().zip(1..) {
            address.set_ip(Ipv4Addr::new(127, 0, 0, number).into());
        }
        let mut consortium = Self {
            addresses,
            fingerprint: String::new(),
            parties: BTreeMap::new(),
            directory: TempDir::with_prefix("quorate-test-").unwrap(),
            _permit: permit,
        };
        consortium.create_files();
        consortium
    }

    /// Follows the steps from the key generation to the bootstrap.
    pub fn create_files(&mut self) {
        let addresses = self.addresses.clone();
        let roles = addresses
            .iter()
            .map(|address| format!("--address {address}"));
        for (name, role) in BANKS
            .into_iter()
            .zip(roles)
            .chain([(DESK, "--no-party".into())])
        {
            (self.run_quorate(&format!("key generate {name} {role} --directory {name}")))
                .expect_success();
        }
        let mut members = [&BANKS[..], &[DESK]].concat();
        self.fingerprint = self.create_roster(&members, ".");
        let (last_bank, listen_address) = (BANKS[3], addresses[4]);
        for name in members.clone() {
            members.rotate_left(1);
            assert_eq!(self.create_roster(&members, name), self.fingerprint);
            let mut options = format!("--address-override {last_bank}={listen_address}");
            if name == last_bank {
                options += &format!(" --listen-address {listen_address} --state-directory state");
            }
            (self.create_config(name, &self.fingerprint, &options)).expect_success();
            if name != DESK {
                (self.run_quorate(&format!(
                    "party bootstrap --timeout 0s --config {name}/party.toml"
                )))
                .expect_success();
            }
        }
    }

    /// Assembles the member files in `member_directories`, and returns the fingerprint.
    pub fn create_roster(&self, member_directories: &[&str], output_directory: &str) -> String {
        let format_path = |directory: &&str| {
            let name = directory.rsplit('/').next().unwrap();
            format!("{directory}/{name}.member.toml")
        };
        let paths = Vec::from_iter(member_directories.iter().map(format_path)).join(" ");
        let arguments = format!("roster create {paths} --output {output_directory}/roster.toml");
        let output = self.run_quorate(&arguments).expect_success().stdout;
        output.split_whitespace().last().unwrap().to_owned()
    }

    pub fn create_config(&self, directory: &str, fingerprint: &str, options: &str) -> Outcome {
        self.run_quorate(&format!(
            "config create --directory {directory} --fingerprint {fingerprint} {options}"
        ))
    }

    pub fn start_parties(&mut self) {
        BANKS.into_iter().for_each(|bank| self.start_party(bank));
        (self.run_as(DESK, "cluster status --wait --min-slack 1")).expect_success();
    }

    pub fn start_party(&mut self, bank: &str) {
        let log_path = self.get_path(&format!("{bank}/party.log"));
        let log = OpenOptions::new().create(true).append(true).open(log_path);
        let arguments = format!("party run --config {bank}/party.toml --exit-on-stdin-close");
        let mut command = build_command(self.directory.path(), &arguments);
        let child = command.stdin(Stdio::piped()).stderr(log.unwrap()).spawn();
        self.parties.insert(bank.to_owned(), child.unwrap());
    }

    /// Sends SIGTERM, and checks that the party exits with status 0.
    pub fn stop_party(&mut self, bank: &str) {
        let mut child = self.parties.remove(bank).unwrap();
        let _stdin = child.stdin.take();
        kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
        assert!(child.wait().unwrap().success());
    }

    pub fn signal_party(&self, bank: &str, signal: Signal) {
        kill_process(Pid::from_child(&self.parties[bank]), signal).unwrap();
    }

    pub fn kill_party(&mut self, bank: &str) {
        let mut child = self.parties.remove(bank).unwrap();
        child.kill().and_then(|()| child.wait()).unwrap();
    }

    /// Checks that the party exits by itself, with status 0.
    pub fn wait_for_exit(&mut self, bank: &str) {
        let child = self.parties.get_mut(bank).unwrap();
        wait_until("the party exits", || child.try_wait().unwrap().is_some());
        assert!(self.parties.remove(bank).unwrap().wait().unwrap().success());
    }

    /// Returns the directories of the parties that have been started and not stopped.
    pub fn list_started_parties(&self) -> Vec<String> {
        self.parties.keys().cloned().collect()
    }

    pub fn run_quorate(&self, arguments: &str) -> Outcome {
        run_quorate(self.directory.path(), arguments)
    }

    /// Runs a client command with the configuration in `directory`.
    pub fn run_as(&self, directory: &str, arguments: &str) -> Outcome {
        self.run_quorate(&format!(
            "{arguments} --config {directory}/client.toml --timeout {TIMEOUT:?}"
        ))
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.get_path(name), content).unwrap();
    }

    #[track_caller]
    pub fn edit_file(&self, name: &str, old_text: &str, new_text: &str) {
        let text = self.read_file(name);
        assert!(text.contains(old_text), "expected {old_text:?} in {text}");
        self.write_file(name, text.replace(old_text, new_text));
    }
}

impl Drop for Consortium {
    fn drop(&mut self) {
        for child in self.parties.values_mut() {
            let _ = child.kill().and_then(|()| child.wait());
        }
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the files are kept in {}", self.directory.path().display());
        }
    }
}
