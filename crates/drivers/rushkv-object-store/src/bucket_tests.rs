//! Requests to a bucket that a thread of the test serves.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io, thread};

use rushkv_archive::ObjectStore;

use crate::ArchiveStore;
use crate::transport::PROGRESS_TIMEOUT;

/// The size of an object that takes longer than [`PROGRESS_TIMEOUT`] at one byte per second.
const SLOW_OBJECT_BYTES: usize = PROGRESS_TIMEOUT.as_secs() as usize + 2;

/// Opens `location`. `answer_request` gets the connection of the first request after its header, and its first line.
fn open_mock_bucket(
    location: &str,
    answer_request: impl FnOnce(BufReader<TcpStream>, String) -> io::Result<()> + Send + 'static,
) -> ArchiveStore {
    let (listener, directory) = (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::tempdir().unwrap());
    let (path, address) = (directory.path().join("credentials"), listener.local_addr().unwrap());
    let keys = "access-key-id = 'id'\nsecret-access-key = 'secret'";
    fs::write(&path, format!("region = 'local'\nendpoint = 'http://{address}'\n{keys}")).unwrap();
    thread::spawn(move || {
        let mut connection = BufReader::new(listener.accept()?.0);
        let lines = connection.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
        let first_line = lines.reduce(|first_line, _| first_line).unwrap_or_default();
        answer_request(connection, first_line)
    });
    ArchiveStore::open(location, Some(&path), false).unwrap()
}

fn write_header(connection: &mut BufReader<TcpStream>, body_bytes: usize) -> io::Result<()> {
    let fields = "ETag: \"1\"\r\nLast-Modified: Fri, 01 Jan 2027 00:00:00 GMT";
    write!(connection.get_mut(), "HTTP/1.1 200 OK\r\n{fields}\r\nContent-Length: {body_bytes}\r\n\r\n")
}

#[test]
fn download_that_advances_outlasts_the_timeout() {
    let store = open_mock_bucket("s3://bucket", |mut connection, _| {
        write_header(&mut connection, SLOW_OBJECT_BYTES)?;
        (0..SLOW_OBJECT_BYTES).try_for_each(|_| {
            thread::sleep(Duration::from_secs(1));
            connection.get_mut().write_all(b"x")
        })
    });
    assert_eq!(store.get_objects(&["object".to_owned()]).unwrap(), [Some(vec![b'x'; SLOW_OBJECT_BYTES])]);
}

#[test]
fn upload_that_advances_outlasts_the_timeout() {
    // The object exceeds the buffers of the sockets, and the margin exceeds any stall of the client's timer.
    const CHUNK_BYTES: usize = 1 << 19;
    const CHUNK_COUNT: usize = 2 * SLOW_OBJECT_BYTES;
    let store = open_mock_bucket("s3://bucket", |mut connection, _| {
        for _ in 0..CHUNK_COUNT {
            thread::sleep(Duration::from_secs(1));
            connection.read_exact(&mut vec![0; CHUNK_BYTES])?;
        }
        write_header(&mut connection, 0)
    });
    store
        .put_object("object", vec![0; CHUNK_COUNT * CHUNK_BYTES])
        .expect("an upload that advances has failed");
}

#[test]
fn upload_without_progress_times_out() {
    let (sender, receiver) = mpsc::channel();
    let store = open_mock_bucket("s3://bucket", move |connection, _| {
        sender.send(connection).unwrap();
        Ok(())
    });
    let error = store.put_object("object", vec![0; 32 << 20]).unwrap_err();
    assert!(format!("{error:?}").contains("no progress"), "{error:?}");
    drop(receiver);
}

#[test]
#[should_panic(expected = "prod%257Eeu")]
fn known_issue_prefix_is_stored_percent_encoded() {
    let (sender, receiver) = mpsc::channel();
    let store = open_mock_bucket("s3://bucket/prod~eu", move |mut connection, first_line| {
        sender.send(first_line).unwrap();
        write_header(&mut connection, 0)
    });
    store.put_object("object", Vec::new()).unwrap();
    assert_eq!(receiver.recv().unwrap(), "PUT /bucket/prod~eu/object HTTP/1.1");
}
