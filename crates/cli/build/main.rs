//! Sets `TPIR_COMMIT` for the executable. No library embeds the commit, so a new one rebuilds only this package.

mod commit;

fn main() {
    // Cargo runs a build script in its package's directory.
    let source = commit::identify_source(".".as_ref());
    println!("cargo::rustc-env=TPIR_COMMIT={}", source.commit);
    for path in source.watched_paths {
        println!("cargo::rerun-if-changed={}", path.display());
    }
}
