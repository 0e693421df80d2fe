//! The file form and the wire form.

use quorate_circuit::Program;
use quorate_circuit::custom::{CustomProgram, generate_program};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{BANKS, TestResult, create_context};

const FILE: &str = r#"{"format":"quorate-program","version":1,"program":{
"banks":["a","b"],
"operations":[
{"input":{"name":"x","bank":null,"shape":[3],"minimum":-1,"maximum":9,"default":0,"notation":{"decimal":2}}},
{"binary":{"operator":"multiply","left":0,"right":0}},
{"reduce":{"reduction":"sum","operand":1,"axes":[0]}}
],
"outputs":[
{"name":"y","array":2,"recipients":["r"],"notation":{"decimal":4}}
]}}
"#;

#[test]
fn both_forms_match_their_snapshots() -> TestResult {
    let program = CustomProgram::from_json(FILE.as_bytes())?;
    assert_eq!(program.to_json(), FILE);
    let program = Program::Custom(program);
    let encoded = postcard::to_stdvec(&program)?;
    let expected = b"\x01\x02\x01a\x01b\x03\0\x01x\0\x01\x03\x01\x12\x01\0\0\x02\x03\x02\0\0\x07\0\x01\x01\0\x01\x01y\x02\x01\x01r\0\x04";
    assert_eq!(encoded, expected);
    assert_eq!(postcard::from_bytes::<Program>(&encoded)?, program);
    Ok(())
}

#[test]
fn an_edited_file_is_validated_again() {
    let long_list = format!("\"operations\":[{}", "\"presence\",".repeat(100_000));
    for (valid, invalid, expected) in [
        (
            "\"operations\":[",
            &*long_list,
            "expected at most 100000 operations",
        ),
        ("\"version\":1", "\"version\":2", "version 2, expected"),
        (
            "\"right\":0",
            "\"right\":1",
            "operation 1 (multiply): array 1 is not defined",
        ),
        (
            "\"maximum\":9",
            "\"maximum\":2000000000",
            "operation 1 (multiply): the result could overflow",
        ),
        ("\"default\":0", "\"default\":10", "the default is 10"),
        ("\"binary\"", "\"open\"", "unknown variant `open`"),
        ("\"axes\"", "\"axis\"", "unknown field `axis`"),
        ("[\"r\"]", "[]", "0 recipients"),
        ("\"y\"", "\"=y\"", "the name is \"=y\""),
        ("\"b\"", "\"a\"", "the bank name \"a\" is repeated"),
    ] {
        let error = CustomProgram::from_json(FILE.replace(valid, invalid).as_bytes()).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn a_corrupted_encoding_is_refused_or_has_valid_stages() -> TestResult {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut accepted_count = 0;
    for _ in 0..100 {
        let program = generate_program(&BANKS.map(String::from), "risk-desk", 6, &mut rng)?;
        let encoded = postcard::to_stdvec(&Program::Custom(program))?;
        for _ in 0..20 {
            let mut corrupted = encoded.clone();
            corrupted[rng.random_range(1..encoded.len())] =
                rng.random::<u8>() >> rng.random_range(0..8);
            let Ok(program) = postcard::from_bytes::<Program>(&corrupted) else {
                continue;
            };
            accepted_count += 1;
            match program.build_step(&create_context(vec![0, 1, 2]), &[])? {
                quorate_circuit::stage::Step::Stage(stage) => stage.validate_graph()?,
                quorate_circuit::stage::Step::Release(_) => panic!("the program has no stage"),
            }
        }
    }
    assert!(accepted_count > 100);
    Ok(())
}
