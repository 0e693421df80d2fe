//! Targets for files that come from other systems and organizations.

use std::io::{Cursor, Write};

use quorate_client::AuditDocument;
use quorate_files::{CounterpartyList, Exposures};
use quorate_transport::membership::{MemberFile, RosterFile};
use zip::write::SimpleFileOptions;
use zip::{CompressionMethod, ZipWriter};

use crate::Target;
use crate::fixture::RECORDING;

/// The names and the valid content of a workbook's parts.
const WORKBOOK_PARTS: [(&str, &str); 6] = [
    (
        "_rels/.rels",
        r#"<Relationships><Relationship Id="r1" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/officeDocument" Target="xl/workbook.xml"/></Relationships>"#,
    ),
    (
        "xl/workbook.xml",
        r#"<workbook xmlns:r="r"><sheets><sheet name="S" sheetId="1" r:id="r1"/></sheets></workbook>"#,
    ),
    (
        "xl/_rels/workbook.xml.rels",
        r#"<Relationships><Relationship Id="r1" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/worksheet" Target="worksheets/sheet1.xml"/></Relationships>"#,
    ),
    (
        "xl/sharedStrings.xml",
        r#"<sst count="2" uniqueCount="2"><si><t>counterparty_id</t></si><si><r><t>exposure</t></r></si></sst>"#,
    ),
    (
        "xl/styles.xml",
        r#"<styleSheet><numFmts><numFmt numFmtId="164" formatCode="0.00;[Red](0.00)"/></numFmts><cellXfs><xf numFmtId="164"/><xf numFmtId="14"/></cellXfs></styleSheet>"#,
    ),
    (
        "xl/worksheets/sheet1.xml",
        r#"<worksheet><dimension ref="A1:B3"/><sheetData><row r="1"><c r="A1" t="s"><v>0</v></c><c r="B1" t="s"><v>1</v></c></row><row r="2"><c r="A2" t="inlineStr"><is><t>C1</t></is></c><c r="B2" s="0"><f>5*MAX(5,S!C2:D3)</f><v>2.5E1</v></c></row><row><c t="str"><v>C2</v></c><c><v>-3</v></c></row></sheetData></worksheet>"#,
    ),
];

/// An exposure file or a counterparty list, in any format.
pub const TABLE: Target = Target {
    name: "table",
    run_input: read_table,
    build_seeds: || {
        let text = "Title\r\n\r\nName;Counterparty ID;EXPOSURE\r\n\"a;\"\"b\";c1;(1.234,50)\r\nü;C2;7-\r\n";
        let utf16 = "\u{feff}".encode_utf16().chain(text.encode_utf16());
        vec![
            b"counterparty_id,exposure\nC1,\"1,234.50\"\nC1,-5\nC2,1.23450E+03\n".to_vec(),
            b"counterparty_id\tname\tgroup_id\nC1\t=1\tG\nC2\t<b>\t\n".to_vec(),
            text.into(),
            utf16.flat_map(u16::to_le_bytes).collect(),
            build_workbook(&[]),
        ]
    },
};

/// One XML part of a workbook, which the first byte selects. The archive's checksums are valid.
pub const WORKBOOK: Target = Target {
    name: "workbook",
    run_input: |input| read_table(&build_workbook(input)),
    build_seeds: || {
        let exposures = Exposures::parse_bytes("seed", &build_workbook(&[])).unwrap();
        assert_eq!(exposures.get_total(), 2200);
        (WORKBOOK_PARTS.iter().zip(0..))
            .map(|((_, content), index)| [&[index], content.as_bytes()].concat())
            .collect()
    },
};

/// A roster or a member file.
pub const ROSTER: Target = Target {
    name: "roster",
    run_input: |input| {
        let text = String::from_utf8_lossy(input);
        if let Ok(file) = toml::from_str::<MemberFile>(&text) {
            let _ = file.member.validate_fields();
        }
        if let Ok(file) = toml::from_str::<RosterFile>(&text) {
            assert_eq!(toml::from_str(&toml::to_string(&file).unwrap()), Ok(file));
        }
    },
    build_seeds: || {
        let (roster, address) = ((*RECORDING.roster).clone(), "127.0.0.1:7400".to_owned());
        let member_file = MemberFile {
            is_bank: false,
            address: Some(address.clone()),
            member: roster.list_members().remove(0),
        };
        let addresses = [("bank-01".to_owned(), address)].into();
        let texts = [
            toml::to_string(&member_file),
            toml::to_string(&RosterFile { roster, addresses }),
        ];
        texts.map(|text| text.unwrap().into()).into()
    },
};

/// A receipt or a certificate. No altered one may pass the verification.
pub const AUDIT: Target = Target {
    name: "audit",
    run_input: |input| {
        let with_proof = RECORDING.documents.iter().map(|document| AuditDocument {
            proof: input.to_vec(),
            ..document.clone()
        });
        for mut document in with_proof.chain(AuditDocument::parse_bytes(input)) {
            if document.verify_proof(&RECORDING.roster).is_ok() {
                // The order of the signatures is not signed.
                let mut originals = RECORDING.documents.iter();
                assert!(originals.any(|original| {
                    document.proof.clone_from(&original.proof);
                    document == *original
                }));
            }
        }
    },
    build_seeds: || {
        (RECORDING.documents.iter())
            .flat_map(|document| {
                [
                    serde_json::to_vec(document).unwrap(),
                    document.proof.clone(),
                ]
            })
            .collect()
    },
};

/// If a file is valid as both kinds, its amounts must add up to its total.
fn read_table(input: &[u8]) {
    let exposures = Exposures::parse_bytes("input", input).map_err(|error| error.to_string());
    let list = CounterpartyList::parse_bytes("input", input).map_err(|error| error.to_string());
    if let (Ok(exposures), Ok(list)) = (exposures, list)
        && let Ok(amounts) = exposures.compute_net_amounts(&list)
    {
        let total: i128 = amounts.into_iter().map(i128::from).sum();
        assert_eq!(total, exposures.get_total());
    }
}

fn build_workbook(input: &[u8]) -> Vec<u8> {
    let options = SimpleFileOptions::default().compression_method(CompressionMethod::Stored);
    let mut archive = ZipWriter::new(Cursor::new(Vec::new()));
    for (index, (name, content)) in WORKBOOK_PARTS.into_iter().enumerate() {
        let replacement = (input.split_first())
            .filter(|(selector, _)| usize::from(**selector) % WORKBOOK_PARTS.len() == index);
        let content = replacement.map_or(content.as_bytes(), |(_, content)| content);
        archive.start_file(name, options).unwrap();
        archive.write_all(content).unwrap();
    }
    archive.finish().unwrap().into_inner()
}
