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

/// Opens `location`. `answer_request` gets the connection of each request after its header, and its first line.
fn open_mock_bucket(
    location: &str,
    answer_request: impl Fn(BufReader<TcpStream>, String) -> io::Result<()> + Send + 'static,
) -> ArchiveStore {
    let (listener, directory) = (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::tempdir().unwrap());
    let (path, address) = (directory.path().join("credentials"), listener.local_addr().unwrap());
    let keys = "access-key-id = 'id'\nsecret-access-key = 'secret'";
    fs::write(&path, format!("region = 'local'\nendpoint = 'http://{address}'\n{keys}")).unwrap();
    thread::spawn(move || {
        listener.incoming().try_for_each(|stream| {
            let mut connection = BufReader::new(stream?);
            let lines = connection.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
            let first_line = lines.reduce(|first_line, _| first_line).unwrap_or_default();
            answer_request(connection, first_line)
        })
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

/// Returns the first line of an upload to `prod~eu`. The listings of that prefix and of its encoded form have the `listings`, which
/// are the number of objects, or `None` for a refusal.
fn upload_with_listings(listings: [Option<usize>; 2]) -> Option<String> {
    const OBJECT: &str = "<Contents><Key>object</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>";
    let (sender, receiver) = mpsc::channel();
    let store = open_mock_bucket("s3://bucket/prod~eu", move |mut connection, first_line| {
        let (status, body) = match listings[usize::from(first_line.contains("%257E"))] {
            _ if first_line.starts_with("PUT") => {
                sender.send(first_line).unwrap();
                ("200 OK", String::new())
            }
            Some(count) => {
                ("200 OK", format!("<ListBucketResult>{}</ListBucketResult>", OBJECT.repeat(count)))
            }
            None => ("403 Forbidden", String::new()),
        };
        let fields = format!("ETag: \"1\"\r\nConnection: close\r\nContent-Length: {}", body.len());
        write!(connection.get_mut(), "HTTP/1.1 {status}\r\n{fields}\r\n\r\n{body}")
    });
    store.put_object("object", Vec::new()).ok().map(|()| receiver.recv().unwrap())
}

#[test]
fn prefix_is_stored_as_written_unless_only_its_encoded_form_has_an_archive() {
    for (listings, prefix) in [
        ([Some(0), Some(0)], Some("prod~eu")),
        ([Some(0), None], Some("prod~eu")),
        ([Some(1), Some(1)], Some("prod~eu")),
        ([Some(0), Some(1)], Some("prod%257Eeu")),
        ([None, Some(1)], Some("prod%257Eeu")),
        ([None, None], None),
    ] {
        let expected = prefix.map(|prefix| format!("PUT /bucket/{prefix}/object HTTP/1.1"));
        assert_eq!(upload_with_listings(listings), expected, "{listings:?}");
    }
}
