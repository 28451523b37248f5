//! Finds the commit of a checkout or of a source archive.

use std::path::{Path, PathBuf};
use std::process::Command;

/// `git archive` replaces this file's placeholder with the commit, as `.gitattributes` requests.
const ARCHIVE_COMMIT_PATH: &str = "build/archive-commit.txt";
const PACKAGE_PREFIX: &str = "crates/cli/";
const COMMIT_DIGIT_COUNT: usize = 12;

pub struct Source {
    /// The abbreviated hash, or `unknown`.
    pub commit: String,
    /// Files and directories of which one changes whenever `commit` does.
    pub watched_paths: Vec<PathBuf>,
}

pub fn identify_source(package_directory: &Path) -> Source {
    let run_git = |arguments: &[&str]| {
        let output = Command::new("git").current_dir(package_directory).args(arguments).output().ok()?;
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim_end().to_owned())
    };
    let mut watched_paths = vec![package_directory.join(ARCHIVE_COMMIT_PATH)];
    let mut hash = std::fs::read_to_string(&watched_paths[0]).ok().filter(|text| !text.starts_with('$'));
    // A copy of the sources inside another repository must not report that repository's commit.
    if hash.is_none() && run_git(&["rev-parse", "--show-prefix"]).as_deref() == Some(PACKAGE_PREFIX) {
        hash = run_git(&["rev-parse", "HEAD"]);
        // A packed branch has no file until its next commit, and Cargo treats a missing path as always changed.
        let paths = ["HEAD", "refs/heads", "reftable"].map(|name| run_git(&["rev-parse", "--git-path", name]));
        let paths = paths.into_iter().flatten().map(|path| package_directory.join(path));
        watched_paths.extend(paths.filter(|path| path.exists()));
    }
    let commit = hash.as_deref().and_then(|hash| hash.get(..COMMIT_DIGIT_COUNT)).unwrap_or("unknown").to_owned();
    Source { commit, watched_paths }
}
