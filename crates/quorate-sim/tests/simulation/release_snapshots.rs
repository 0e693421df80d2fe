//! The conversion of a program's result from a release up to 0.3.0 applies the current planner's last step to
//! the old variables. With another numbering, all parties would store consistent shares of wrong outputs.

use quorate_sim::random_program::RandomProgram;
use quorate_types::ids::Digest;

#[test]
fn the_outputs_of_programs_keep_the_variables_of_unconverted_snapshots() {
    let bank_count = 7;
    let programs = (0..).map(|seed| RandomProgram { seed, bank_count }.build_program());
    let filtered = programs.clone().filter_map(|program| program.to_filtered());
    let releases = Vec::from_iter(
        (programs.take(40).chain(filtered.take(4)))
            .map(|program| format!("{:?}", program.build_unconverted_release().unwrap())),
    );
    assert_eq!(
        Digest::from_value("releases", &releases).to_string(),
        "6123d3b95c8cacbad9c8210736e1e21ba1fc67b1425cb01be77ed60087cca0d4",
        "build_unconverted_release has changed: migration/results needs a frozen copy of the previous one"
    );
}
