//! The commit that the build script finds in a checkout, an archive and a plain copy.

#[path = "../build/commit.rs"]
mod commit;

use std::path::Path;
use std::process::Command;

use commit::identify_source;
use tempfile::TempDir;

fn run_shell(directory: &Path, script: &str) -> String {
    let output = Command::new("sh")
        .args(["-ec", script])
        .current_dir(directory)
        .envs([("GIT_CONFIG_GLOBAL", "/dev/null"), ("PACKAGE", env!("CARGO_MANIFEST_DIR"))])
        .output()
        .unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

fn create_repository() -> TempDir {
    let directory = TempDir::new().unwrap();
    let script = r#"git init -q; git config user.name test; git config user.email test@example.org
        mkdir -p crates/cli/build; cp "$PACKAGE/../../.gitattributes" .
        echo '$Format:%H$' >crates/cli/build/archive-commit.txt; git add ."#;
    run_shell(directory.path(), script);
    directory
}

fn create_commit(directory: &Path) -> String {
    run_shell(directory, "git commit -q --allow-empty -m test; git rev-parse --short=12 HEAD")
}

#[test]
fn a_checkout_reports_its_head_and_watches_a_packed_branch() {
    let repository = create_repository();
    let (root, package) = (repository.path(), repository.path().join("crates/cli"));
    let first_commit = create_commit(root);
    run_shell(root, "git pack-refs --all");
    let source = identify_source(&package);
    assert_eq!(source.commit, first_commit);

    let paths = String::from_iter(source.watched_paths.iter().map(|path| format!(" '{}'", path.display())));
    let read_watched_files = || run_shell(root, &format!("find {paths} -type f -exec cat {{}} +"));
    let initial_contents = read_watched_files();
    let second_commit = create_commit(root);
    assert_ne!(read_watched_files(), initial_contents);
    assert_eq!(identify_source(&package).commit, second_commit);
}

#[test]
fn an_archive_keeps_its_commit_and_a_copy_ignores_the_enclosing_repository() {
    let repository = create_repository();
    let root = repository.path();
    let archived_commit = create_commit(root);
    run_shell(root, "git archive --prefix archive/ HEAD | tar -x; mkdir copy; cp -r crates copy");
    create_commit(root);
    let get_commit = |name: &str| identify_source(&root.join(name).join("crates/cli")).commit;
    assert_eq!([get_commit("archive"), get_commit("copy")], [&archived_commit, "unknown"]);
    run_shell(root, "rm -rf .git");
    assert_eq!([get_commit("archive"), get_commit(".")], [&archived_commit, "unknown"]);
}
