//! Known issues: flaws that the readers recognize by their words, in other words.

use super::*;

#[test]
#[should_panic(expected = "the subtotal counts twice")]
fn a_subtotal_with_an_unknown_label_is_refused() {
    let text = "counterparty_id,name,exposure\nA,Acme,100\nA,Acme,200\nA,All,300\n";
    let amounts = read_amounts(text, json!({}));
    assert_ne!(amounts, "[A 600.00]", "the subtotal counts twice");
}

#[test]
#[should_panic(expected = "the footer is a counterparty")]
fn a_footer_with_an_unknown_label_is_refused() {
    let text = "counterparty_id,name\nA,Acme\nB,Bolt\nTRAILER,2\n";
    let list = CounterpartyList::parse_bytes("list", text.as_bytes());
    assert!(list.is_err(), "the footer is a counterparty");
}

#[test]
#[should_panic(expected = "the missing value is a group")]
fn an_unknown_spelling_of_a_missing_group_is_refused() {
    let text = "counterparty_id,group_id\nA,G1\nB,G1\nC,n. a.\nD,n. a.\n";
    let list = CounterpartyList::parse_bytes("list", text.as_bytes());
    assert!(list.is_err(), "the missing value is a group");
}
