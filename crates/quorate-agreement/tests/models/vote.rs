//! The production acceptor state in a form of five bytes, with a test that both recover alike.

#[expect(dead_code, reason = "the comparison needs only the recovery rules")]
#[path = "../../src/register/vote.rs"]
mod production;

use itertools::iproduct;

/// A register value. The number in an input or a confirmation is the nonce of its command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    Input(u8),
    Confirmation(u8),
    /// The end of a slot's chain. At position 0 the bank is absent.
    End,
    Moved,
    Successor(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Choice {
    #[default]
    Empty,
    Reserved(Value),
    Cast(Value),
    Ambiguous,
    Accepted(u8, Value),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Vote {
    pub promised: u8,
    pub choice: Choice,
}

impl Vote {
    pub fn get_accepted_ballot(self) -> Option<u8> {
        match self.choice {
            Choice::Accepted(ballot, _) => Some(ballot),
            _ => None,
        }
    }

    pub fn get_value(self) -> Option<Value> {
        match self.choice {
            Choice::Cast(value) | Choice::Accepted(_, value) => Some(value),
            _ => None,
        }
    }

    pub fn may_endorse(self, value: Value) -> bool {
        self.choice == Choice::Empty || self.choice == Choice::Reserved(value)
    }

    pub fn recover_from(&mut self, source: Self) {
        self.promised = self.promised.max(source.promised);
        self.choice = match (self.choice, source.choice) {
            _ if source.get_accepted_ballot() > self.get_accepted_ballot() => source.choice,
            (Choice::Accepted(..), _) | (_, Choice::Empty) => self.choice,
            (Choice::Empty, Choice::Reserved(value) | Choice::Cast(value)) => {
                Choice::Reserved(value)
            }
            (
                Choice::Reserved(own) | Choice::Cast(own),
                Choice::Reserved(other) | Choice::Cast(other),
            ) if own == other => self.choice,
            _ => Choice::Ambiguous,
        };
    }

    fn to_production(self) -> production::Vote {
        use production::EndorsementState::{Ambiguous, Cast, Reserved};
        let make_ballot = |round: u8| production::Ballot {
            round: round.into(),
            owner: 0,
        };
        let encode_value = |value: Value| format!("{value:?}").into();
        let make_endorsement = |value, state| {
            let proposal = production::Proposal {
                value: encode_value(value),
                kind: production::ProposalKind::Ordinary,
            };
            production::Choice::Endorsed(proposal, state)
        };
        let choice = match self.choice {
            Choice::Empty => production::Choice::Empty,
            Choice::Reserved(value) => make_endorsement(value, Reserved),
            Choice::Cast(value) => make_endorsement(value, Cast),
            Choice::Ambiguous => make_endorsement(Value::End, Ambiguous),
            Choice::Accepted(ballot, value) => {
                production::Choice::Accepted(make_ballot(ballot), encode_value(value))
            }
        };
        production::Vote {
            promised: make_ballot(self.promised),
            choice,
            receipts: Vec::new(),
        }
    }
}

#[test]
fn recovery_equals_the_production_rule() {
    let choices = [Value::Input(0), Value::End].into_iter().flat_map(|value| {
        let acceptances = (0..3).map(move |ballot| Choice::Accepted(ballot, value));
        acceptances.chain([Choice::Reserved(value), Choice::Cast(value)])
    });
    let votes = iproduct!(0..3, choices.chain([Choice::Empty, Choice::Ambiguous]))
        .map(|(promised, choice)| Vote { promised, choice });
    for (mut vote, source) in iproduct!(votes.clone(), votes) {
        let mut expected = vote.to_production();
        expected.recover_from(&source.to_production());
        vote.recover_from(source);
        match expected.get_endorsement() {
            Some((_, state)) if state.is_abstaining() => assert_eq!(vote.choice, Choice::Ambiguous),
            _ => assert_eq!(vote.to_production(), expected),
        }
    }
}
