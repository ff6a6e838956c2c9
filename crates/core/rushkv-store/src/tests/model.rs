//! A plain model of a partition at one version.

use std::collections::BTreeMap;
use std::rc::Rc;

use rushkv_commands::{Change, ElementScan, ElementVisitor, Header, Key, Keyspace, Miss, Mutation, View};
use rushkv_types::{Version, WallTime};

use crate::payload::{PartitionState, Payload};

#[derive(Clone, Default)]
struct ModelObject {
    header: Option<Vec<u8>>,
    elements: BTreeMap<Vec<u8>, Vec<u8>>,
    deletion_version: Version,
}

#[derive(Clone, Default)]
pub struct Model {
    pub time: WallTime,
    objects: BTreeMap<(Keyspace, Vec<u8>), Rc<ModelObject>>,
}

impl Model {
    /// Applies a payload, and checks the key counts that it carries.
    pub fn apply_payload(&mut self, payload: &[u8], version: Version) {
        let payload = Payload::decode_payload(payload).unwrap();
        assert!(payload.state.time >= self.time, "partition time decreased at version {version}");
        self.time = payload.state.time;
        for ((keyspace, _), object) in &mut self.objects {
            if payload.clears_partition && *keyspace == Keyspace::User && object.header.is_some() {
                *object = Rc::new(ModelObject { deletion_version: version, ..ModelObject::default() });
            }
        }
        for Mutation { key, change } in payload.iter_mutations().map(Result::unwrap) {
            let object = Rc::make_mut(self.objects.entry((key.keyspace, key.name.to_vec())).or_default());
            match change {
                Change::PutHeader(header) => header.encode_into(object.header.insert(Vec::new())),
                Change::DeleteHeader => (object.header, object.deletion_version) = (None, version),
                Change::PutElement { element, value } => {
                    drop(object.elements.insert(element.into(), value.into()))
                }
                Change::DeleteElement { element } => drop(object.elements.remove(element)),
                Change::ClearElements { .. } => object.elements.clear(),
            }
        }
        let mut expected_state = PartitionState { time: self.time, ..PartitionState::default() };
        self.iter_headers().for_each(|(key, header)| expected_state.count_header(key, &header, 1));
        assert_eq!(payload.state, expected_state);
    }

    pub fn iter_headers(&self) -> impl Iterator<Item = (Key<'_>, Header<'_>)> {
        self.objects.iter().filter_map(|((keyspace, name), object)| {
            Some((Key { keyspace: *keyspace, name }, Header::decode_from(object.header.as_ref()?).unwrap()))
        })
    }

    /// Returns the number of headers and elements.
    pub fn count_entries(&self) -> usize {
        self.objects.values().map(|object| usize::from(object.header.is_some()) + object.elements.len()).sum()
    }

    fn find_object(&self, key: Key<'_>) -> Option<&ModelObject> {
        self.objects.get(&(key.keyspace, key.name.to_vec())).map(Rc::as_ref)
    }
}

impl View for Model {
    fn get_header(&self, key: Key<'_>) -> Result<Option<Header<'_>>, Miss> {
        let header = self.find_object(key).and_then(|object| object.header.as_ref());
        Ok(header.map(|header| Header::decode_from(header).unwrap()))
    }

    fn get_element(&self, key: Key<'_>, element: &[u8]) -> Result<Option<&[u8]>, Miss> {
        Ok(self.find_object(key).and_then(|object| object.elements.get(element)).map(Vec::as_slice))
    }

    fn scan_elements<'a>(
        &'a self,
        key: Key<'_>,
        scan: ElementScan<'_>,
        visit: ElementVisitor<'_, 'a>,
    ) -> Result<(), Miss> {
        let Some(object) = self.find_object(key) else { return Ok(()) };
        let mut elements: Vec<_> = object.elements.range(scan.start.to_vec()..scan.end.to_vec()).collect();
        if scan.is_reverse {
            elements.reverse();
        }
        let _ = elements.into_iter().take(scan.limit as usize).all(|(element, value)| visit(element, value));
        Ok(())
    }

    fn get_deletion_version(&self, key: Key<'_>) -> Version {
        self.find_object(key).map_or(Version::NONE, |object| object.deletion_version)
    }
}
