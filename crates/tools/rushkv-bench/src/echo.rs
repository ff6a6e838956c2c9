//! The service that `rushkv bench floor` measures. It exchanges the messages and performs the syncs of a primary and its
//! backups, without any storage code.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::Context;

const MESSAGE_BYTES: usize = 256;
const BLOCK_BYTES: usize = 4096;
const BLOCK_COUNT: usize = 1024;
const REPLY_TIMEOUT: Duration = Duration::from_secs(15);

/// A flag in the first byte of a message: the reply waits for a sync.
pub const SYNC: u8 = 1;
/// Another such flag: the reply waits for those of all backups, which receive the message without this flag.
pub const REPLICATE: u8 = 2;

/// The arguments of `rushkv bench echo`.
#[derive(clap::Args)]
pub struct EchoArguments {
    /// The address to listen on. The service has no access to any data.
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
    /// Addresses of other `bench echo` processes, which act as the backups of this one.
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',')]
    backups: Vec<String>,
    /// A directory on the disk to measure. Nothing remains in it [default: the temporary directory].
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
}

/// An unnamed file whose blocks are overwritten in turn. The log does the same, which spares each sync a metadata update.
pub struct SyncFile {
    file: File,
    write_count: AtomicUsize,
}

impl SyncFile {
    /// Allocates the file in `directory`.
    pub fn create(directory: &Path) -> anyhow::Result<Self> {
        let file = tempfile::tempfile_in(directory)
            .with_context(|| format!("cannot write in {}", directory.display()))?;
        for block_index in 0..BLOCK_COUNT {
            file.write_all_at(&[1; BLOCK_BYTES], (block_index * BLOCK_BYTES) as u64)?;
        }
        file.sync_all()?;
        Ok(Self { file, write_count: AtomicUsize::new(0) })
    }

    /// Writes and syncs the next block.
    pub fn sync_block(&self) -> io::Result<()> {
        let index = self.write_count.fetch_add(1, Ordering::Relaxed);
        self.file.write_all_at(&[index as u8; BLOCK_BYTES], (index % BLOCK_COUNT * BLOCK_BYTES) as u64)?;
        self.file.sync_data()
    }
}

/// Runs `rushkv bench echo`.
pub fn serve_echo(arguments: &EchoArguments) -> anyhow::Result<()> {
    let listener = TcpListener::bind(arguments.listen)
        .with_context(|| format!("cannot listen on {}", arguments.listen))?;
    let file = SyncFile::create(&arguments.directory.clone().unwrap_or_else(std::env::temp_dir))?;
    Ok(accept_connections(&listener, &Arc::new(file), &arguments.backups)?)
}

/// Serves each connection of `listener` on its own thread.
pub fn accept_connections(
    listener: &TcpListener,
    file: &Arc<SyncFile>,
    backups: &[String],
) -> io::Result<()> {
    loop {
        let ((stream, _), file, backups) = (listener.accept()?, file.clone(), backups.to_vec());
        thread::Builder::new().spawn(move || {
            if let Err(error) = serve_connection(stream, &file, &backups) {
                eprintln!("error: {error:#}");
            }
        })?;
    }
}

fn serve_connection(
    mut stream: TcpStream,
    file: &SyncFile,
    backup_addresses: &[String],
) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    let mut backups = Vec::new();
    let mut message = [0; MESSAGE_BYTES];
    while stream.read_exact(&mut message).is_ok() {
        let flags = message[0];
        let backup_count = if flags & REPLICATE == 0 { 0 } else { backup_addresses.len() };
        for address in backup_addresses[..backup_count].iter().skip(backups.len()) {
            backups.push(open_stream(address)?);
        }
        backups[..backup_count].iter().try_for_each(|backup| send_message(backup, flags & !REPLICATE))?;
        if flags & SYNC != 0 {
            file.sync_block()?;
        }
        backups[..backup_count].iter().try_for_each(receive_message)?;
        stream.write_all(&message)?;
    }
    Ok(())
}

/// Connects to the service at `address`.
pub fn open_stream(address: &str) -> anyhow::Result<TcpStream> {
    let stream = TcpStream::connect(address).with_context(|| format!("cannot connect to {address}"))?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(REPLY_TIMEOUT))?;
    Ok(stream)
}

/// Sends a message with `flags`, and waits for its reply.
pub fn exchange_message(stream: &TcpStream, flags: u8) -> anyhow::Result<()> {
    send_message(stream, flags).and_then(|()| receive_message(stream)).context("a round trip failed")
}

fn send_message(mut stream: &TcpStream, flags: u8) -> io::Result<()> {
    stream.write_all(&[flags; MESSAGE_BYTES])
}

fn receive_message(mut stream: &TcpStream) -> io::Result<()> {
    stream.read_exact(&mut [0; MESSAGE_BYTES])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_replicated_messages_reach_the_backup_and_need_its_reply() {
        let [primary, backup] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [primary_address, backup_address] =
            [&primary, &backup].map(|listener| listener.local_addr().unwrap().to_string());
        let file = Arc::new(SyncFile::create(&std::env::temp_dir()).unwrap());
        let primary_file = file.clone();
        thread::spawn(move || accept_connections(&primary, &primary_file, &[backup_address]));

        let client = open_stream(&primary_address).unwrap();
        exchange_message(&client, 0).unwrap();
        send_message(&client, REPLICATE | SYNC).unwrap();
        let mut message = [0; MESSAGE_BYTES];
        backup.accept().unwrap().0.read_exact(&mut message).unwrap();
        assert_eq!(message[0], SYNC);
        assert!(receive_message(&client).is_err(), "the backup has closed its connection without a reply");
        assert_eq!(file.write_count.load(Ordering::Relaxed), 1);
    }
}
