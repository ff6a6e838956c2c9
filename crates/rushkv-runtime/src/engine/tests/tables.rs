//! The tables that a write makes.

use rushkv_types::storage::{Engine, PartWriter};

use super::{build_key, list_files, open_engine, write_value};

#[test]
fn long_keys_within_a_deleted_range_are_divided_among_tables() {
    let directory = tempfile::tempdir().unwrap();
    let engine = open_engine(directory.path()).unwrap();
    let build_long_key = |index: u8| build_key(1, &[&[7; 60_000][..], &[index]].concat());
    write_value(&engine, &build_long_key(101), b"deleted").unwrap();
    let write_operations = |writer: &mut PartWriter<'_>| {
        writer.delete_range(build_key(1, &[])..build_key(2, &[]));
        (0..=200).step_by(2).try_for_each(|index| writer.push_operation(&[&build_long_key(index)], Some(&[])))
    };
    engine.write_parts(&mut |append_part| PartWriter::write_parts(append_part, 0, write_operations)).unwrap();
    let sizes = list_files(directory.path(), ".sst").into_iter().map(|path| path.metadata().unwrap().len());
    assert!(sizes.max() < Some(1 << 20));
    for index in 0..=200 {
        assert_eq!(
            engine.get_value(&build_long_key(index)).unwrap().is_some(),
            index % 2 == 0,
            "key {index}"
        );
    }
}
