use std::fs::{self, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;

use tpir_editor::ReplacementFile;

#[test]
fn the_directory_is_unchanged_until_the_commit() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("export.csv");
    fs::write(&path, "old").unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    let read_state = || (fs::read_dir(&directory).unwrap().count(), fs::read_to_string(&path).unwrap());

    let file = ReplacementFile::create(&path).unwrap();
    file.as_file().write_all(b"new").unwrap();
    assert_eq!(read_state(), (1, "old".to_owned()));
    file.commit().unwrap();
    assert_eq!(read_state(), (1, "new".to_owned()));
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o640);
}

#[test]
fn a_new_file_has_the_default_permissions() {
    let directory = tempfile::tempdir().unwrap();
    let [path, reference_path] = ["export.csv", "reference"].map(|name| directory.path().join(name));
    ReplacementFile::create(&path).unwrap().commit().unwrap();
    fs::write(&reference_path, "").unwrap();
    assert_eq!(path.metadata().unwrap().permissions(), reference_path.metadata().unwrap().permissions());
}
