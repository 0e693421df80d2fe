//! Writes the seeds of each target to `CORPUS_DIRECTORY/TARGET/`, and prints the targets' names.

use std::path::PathBuf;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = std::env::args_os().nth(1);
    let corpus_directory = PathBuf::from(argument.ok_or("usage: write_seeds CORPUS_DIRECTORY")?);
    for target in &quorate_fuzz::TARGETS {
        let directory = corpus_directory.join(target.name);
        std::fs::create_dir_all(&directory)?;
        for (index, seed) in (target.build_seeds)().iter().enumerate() {
            std::fs::write(directory.join(format!("seed-{index}")), seed)?;
        }
        println!("{}", target.name);
    }
    Ok(())
}
