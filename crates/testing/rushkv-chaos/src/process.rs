//! Starts processes, and controls ones that need not be children of this one.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{
    Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal, set_parent_process_death_signal,
};

/// Returns a command whose output is appended to the file at `log_path`. Its process receives `orphan_signal` when
/// the thread that starts it ends.
pub fn create_child_command(
    executable: &Path,
    log_path: &Path,
    orphan_signal: Signal,
) -> io::Result<Command> {
    let log = File::options().create(true).append(true).open(log_path)?;
    let mut command = Command::new(executable);
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(move || Ok(set_parent_process_death_signal(Some(orphan_signal))?)) };
    Ok(command)
}

/// A pidfd. Unlike a pid, it never comes to denote another process.
pub(crate) struct Process {
    descriptor: OwnedFd,
    child: Option<Child>,
}

impl Process {
    pub fn open(pid: u32) -> io::Result<Self> {
        let pid = i32::try_from(pid).ok().and_then(Pid::from_raw).ok_or(io::ErrorKind::InvalidInput)?;
        Ok(Self { descriptor: pidfd_open(pid, PidfdFlags::empty())?, child: None })
    }

    pub fn spawn_command(command: &mut Command) -> io::Result<Self> {
        let child = command.spawn()?;
        let mut process = Self::open(child.id())?;
        process.child = Some(child);
        Ok(process)
    }

    /// Sends `signal`. A process that has exited ignores it.
    pub fn send_signal(&self, signal: Signal) -> io::Result<()> {
        match pidfd_send_signal(&self.descriptor, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns whether every thread has exited, and so released its files and ports, within `timeout`.
    pub fn wait_for_exit(&self, timeout: Duration) -> bool {
        let timeout = Timespec::try_from(timeout).expect("the timeout fits in a timespec");
        let mut descriptors = [PollFd::new(&self.descriptor, PollFlags::IN)];
        rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&timeout))).is_ok_and(|count| count > 0)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.send_signal(Signal::KILL);
        self.wait_for_exit(Duration::from_secs(10));
        if let Some(child) = &mut self.child {
            let _ = child.try_wait();
        }
    }
}
