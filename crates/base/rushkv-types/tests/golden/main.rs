//! The messages between servers and managers keep the encoding of release 0.3.0, and extensions travel after it.

#[macro_use]
mod samples;

use rushkv_types::control::{ClusterHealth, FromManager, ManagerReply, ToManager};
use rushkv_types::extension::Extension;
use rushkv_types::frame::{append_value, take_value};
use rushkv_types::{ClusterMap, ClusterVersions, FeatureVersion, MapDelta};
use serde::{Deserialize, Serialize};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Label(u32);

impl Extension for Label {
    const TAG: &'static str = "label";
}

fn encode_value<T: Serialize>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    append_value(&mut bytes, value);
    bytes
}

#[test]
fn messages_keep_their_encoding() {
    assert_postcard_samples_match!("ToManager", ToManager);
    assert_postcard_samples_match!("FromManager", FromManager);
    assert_postcard_samples_match!("ClusterHealth", ClusterHealth);
}

#[test]
fn extensions_of_a_map_follow_the_old_encoding_and_reach_the_receiver() {
    samples::assert_samples_match("WholeMap", |mut bytes| {
        let old_map: ClusterMap = take_value(&mut bytes).unwrap();
        let build_delta = |map: &ClusterMap| map.build_whole_delta();
        let mut map = old_map.clone();
        ClusterVersions { prepared: FeatureVersion::V1, active: FeatureVersion::V1 }
            .write_to(&mut map.extensions);
        map.partitions.last_mut().unwrap().extensions.set(&Label(7));
        let frame = encode_value(&ManagerReply::Map(build_delta(&map)));
        assert!(frame.starts_with(&encode_value(&ManagerReply::Map(build_delta(&old_map)))));

        let (_, delta): (u8, MapDelta) = take_value(&mut &frame[..]).unwrap();
        let mut received_map = ClusterMap::default();
        assert!(received_map.is_delta_valid(&delta));
        received_map.apply_delta(delta).unwrap();
        assert_eq!(received_map, map);

        let mut restored_map = old_map;
        restored_map.restore_extensions(&map.collect_extensions()).unwrap();
        assert_eq!(restored_map, map);
        Ok(encode_value(&map))
    });
}
