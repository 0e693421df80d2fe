//! Programs on the inputs of a report, which have no range proofs.

use quorate_circuit::ProgramError;
use quorate_circuit::custom::{ListContent, MAX_MAGNITUDE, Notation, Reduction, ReportInputs};
use quorate_math::PRIME_MODULUS;

use super::*;
use crate::input_products::multiplies_input_shares;

/// Outputs the two largest elements of the `reduction` over the banks.
fn build_program(
    reduction: Reduction,
    input: Input,
    row_count: usize,
) -> TestResult<CustomProgram> {
    let mut builder = ProgramBuilder::new(BANKS);
    builder.declare_list(row_count)?;
    let amounts = builder.declare_list_input(input)?;
    let rows = builder.reduce_axes(reduction, amounts, Some(&[0]))?;
    let (largest, _) = builder.find_top_k(rows, 2)?;
    builder.declare_output("largest", largest, ["risk-desk"])?;
    let content = ListContent {
        row_count,
        ..ListContent::default()
    };
    Ok(builder.build_program()?.bind_list(content)?)
}

fn declare_amount() -> Input {
    Input {
        notation: Notation::Decimal(2),
        ..Input::new("amount", [], -100..=1000).with_default(0)
    }
}

/// The first bank's amounts are 0 to 199. The third has `amount` in the first row, and with `is_summed` adds it to those.
fn evaluate_amount(
    program: &CustomProgram,
    amount: i64,
    is_summed: bool,
) -> TestResult<Result<Vec<i64>, ProgramError>> {
    let mut amounts = [Vec::from_iter(0..200), vec![0; 200]];
    amounts[usize::from(!is_summed)][0] = amount;
    let [first, third] = amounts.map(|values| {
        let elements = values
            .into_iter()
            .map(|value: i64| value.rem_euclid(PRIME_MODULUS as i64));
        vec![Vec::from_iter(elements.flat_map(i64::to_le_bytes))]
    });
    let parts = BTreeMap::from_iter(
        [(0, first)]
            .into_iter()
            .chain((!is_summed).then_some((2, third))),
    );
    let context = ProgramContext {
        summed_banks: Vec::from_iter(is_summed.then_some(2)),
        ..create_context(vec![0, 2])
    };
    let views = evaluate_cleartext(&Program::Custom(program.clone()), &context, &parts)?;
    Ok((program.decode_output(0, &views[0])).map(|mut outputs| outputs.remove(0).values))
}

#[test]
fn an_amount_outside_the_declared_range_gives_an_error_and_no_output() -> TestResult {
    for (reduction, kind, [minimum, maximum]) in [
        (Reduction::Sum, ReportInputs::Totals, [-300, 3000]),
        (Reduction::Maximum, ReportInputs::Amounts, [-100, 1000]),
    ] {
        let plain = build_program(reduction, declare_amount(), 200)?.for_report_inputs()?;
        assert_eq!(plain.get_report_inputs(), Some(kind));
        for program in [plain.to_filtered().unwrap(), plain] {
            let evaluate = |amount| evaluate_amount(&program, amount, kind == ReportInputs::Totals);
            assert_eq!(evaluate(minimum)?, Ok(vec![199, 198]));
            assert_eq!(evaluate(maximum)?, Ok(vec![maximum, 199]));
            for amount in [minimum - 1, maximum + 1, MAX_MAGNITUDE, -MAX_MAGNITUDE] {
                assert!(matches!(
                    evaluate(amount)?,
                    Err(ProgramError::InvalidInput(_))
                ));
            }
        }
    }
    Ok(())
}

/// The inputs can be coded, so two sharings of them can meet the same masks.
#[test]
fn no_stage_multiplies_the_shares_of_an_input() -> TestResult {
    for reduction in [Reduction::Sum, Reduction::Maximum] {
        for (row_count, is_dealt) in [(2, true), (200, false), (20_000, true), (20_000, false)] {
            let program = build_program(reduction, declare_amount(), row_count)?;
            let program = Program::Custom(program.for_report_inputs()?);
            let context = ProgramContext {
                is_dealt,
                ..create_context(vec![0, 2])
            };
            let mut revealed = Vec::new();
            while let Step::Stage(stage) = program.build_step(&context, &revealed)? {
                assert!(
                    !multiplies_input_shares(&stage, &[]),
                    "reduction={reduction:?}, row_count={row_count}, stage={}",
                    revealed.len()
                );
                revealed.push(bytes::Bytes::new());
            }
            assert!(!revealed.is_empty());
        }
    }
    Ok(())
}

#[test]
fn an_input_that_is_not_one_amount_per_row_is_refused() -> TestResult {
    let input = Input::new("amount", [], -100..=1000);
    let error = build_program(Reduction::Sum, input, 10)?
        .for_report_inputs()
        .unwrap_err();
    assert!(error.to_string().contains("2 decimal places"), "{error}");
    Ok(())
}
