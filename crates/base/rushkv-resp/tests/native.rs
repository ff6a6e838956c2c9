//! Round trips and malformed input of the native protocol.

use rushkv_resp::native::*;
use rushkv_types::{Epoch, FeatureVersion, PartitionId, Random, Version};

const ROUTES: [Route<'static>; 3] = [
    Route { partition: PartitionId(0), epoch: Epoch(4), address: "a:1" },
    Route { partition: PartitionId(5), epoch: Epoch(9), address: "b:2" },
    Route { partition: PartitionId(7), epoch: Epoch(1), address: "a:1" },
];

fn create_members() -> Vec<Members<'static>> {
    let (first, second) = (Endpoint { address: "a:1", zone: "east" }, Endpoint { address: "b:2", zone: "" });
    vec![
        Members { partition: PartitionId(3), epoch: Epoch(4), primary: first, backups: vec![second] },
        Members { partition: PartitionId(5), epoch: Epoch(9), primary: second, backups: Vec::new() },
    ]
}

fn encode_transaction() -> Vec<u8> {
    let (mut watches, mut frame) = (Vec::new(), Vec::new());
    Watches::append_watch(&mut watches, b"key", Version(17));
    Watches::append_watch(&mut watches, b"", Version::NONE);
    let call = Call {
        tag: u64::MAX,
        envelope: Some(Envelope { client_id: 1, session_slot: 2, sequence: 3, expires_at: 4 }),
        is_resp3: true,
        is_transaction: true,
        watches: Watches::parse_watches(&watches).unwrap(),
        watch_version: Some(Version(5)),
        batch: Some(Batch {
            max_reply_bytes: 6,
            predecessor: Some(Predecessor { session_slot: 7, sequence: 8, step_count: 9 }),
        }),
        read_mode: ReadMode::Hedge,
        commands: b"*1\r\n$4\r\nPING\r\n",
    };
    write_call(&mut frame, &call);
    assert_eq!(parse_client_frame(&frame), Ok(Some((ClientFrame::Call(call), frame.len()))));
    assert_eq!(call.watches.collect::<Vec<_>>(), [(&b"key"[..], Version(17)), (b"", Version::NONE)]);
    frame
}

#[test]
fn call_is_parsed_only_when_complete() {
    let frame = encode_transaction();
    assert!((0..frame.len()).all(|length| parse_client_frame(&frame[..length]) == Ok(None)));
}

#[test]
fn server_frames_round_trip() {
    let mut stream = Vec::new();
    write_reply(&mut stream, 1, Version(2), b"+OK\r\n");
    write_redirect(&mut stream, 3, ROUTES[1]);
    write_routes(&mut stream, 8, ROUTES);
    write_pong(&mut stream, 99, FeatureVersion::V1);
    write_members(&mut stream, create_members());
    write_decline(&mut stream, 4, DeclineReason::TouchedKey);
    let mut rest = &stream[..];
    for expected in [
        ServerFrame::Reply { tag: 1, version: Version(2), reply: b"+OK\r\n" },
        ServerFrame::Redirect { tag: 3, route: ROUTES[1] },
        ServerFrame::Routes { partition_count: 8, routes: ROUTES.to_vec() },
        ServerFrame::Pong(99, FeatureVersion::V1),
        ServerFrame::Members(create_members()),
        ServerFrame::Decline { tag: 4, reason: DeclineReason::TouchedKey },
    ] {
        let (frame, size) = parse_server_frame(rest).unwrap().unwrap();
        assert_eq!(frame, expected);
        rest = &rest[size..];
    }
    assert!(rest.is_empty());
}

#[test]
fn invalid_frames_are_refused() {
    let expected = FrameError::TooLarge { length: u32::MAX as usize, limit: MAX_CLIENT_FRAME_BYTES };
    assert_eq!(parse_client_frame(&[0xff; 4]), Err(expected));
    assert_eq!(parse_client_frame(&[1, 0, 0, 0, 200]), Err(FrameError::UnknownKind(200)));
    let mut frame = Vec::new();
    write_routes(&mut frame, 7, ROUTES);
    assert!(matches!(parse_server_frame(&frame), Err(FrameError::Malformed(_))));
    assert!(!write_handshake_reply(&mut frame, b"2", 0));
}

#[test]
fn corrupted_frames_stay_within_the_input() {
    let (mut random, mut routes, mut members) = (Random::new(1), Vec::new(), Vec::new());
    write_members(&mut members, create_members());
    write_routes(&mut routes, 8, ROUTES);
    for mut frame in [encode_transaction(), routes, members].into_iter().cycle().take(100_000) {
        for _ in 0..random.draw_between(1, 3) {
            let index = random.draw_below(frame.len() as u64) as usize;
            frame[index] = random.draw_u64() as u8;
        }
        let client_size = parse_client_frame(&frame).ok().flatten().map(|(_, size)| size);
        let server_size = parse_server_frame(&frame).ok().flatten().map(|(_, size)| size);
        assert!(client_size.or(server_size).is_none_or(|size| size <= frame.len()));
    }
}
