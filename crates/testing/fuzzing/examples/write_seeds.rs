//! Writes each target's seeds to `CORPUS_DIRECTORY/<target>/` and prints the targets' names.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let argument = env::args_os().nth(1).ok_or_else(|| io::Error::other("usage: write_seeds CORPUS_DIRECTORY"))?;
    for target in tpir_fuzzing::TARGETS {
        let directory = PathBuf::from(&argument).join(target.name);
        fs::create_dir_all(&directory)?;
        for (index, seed) in (target.create_seeds)().iter().enumerate() {
            fs::write(directory.join(format!("seed-{index}")), seed)?;
        }
        println!("{}", target.name);
    }
    Ok(())
}
