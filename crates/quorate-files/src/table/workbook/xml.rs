//! Walks the elements of one XML part of a workbook, without regard to namespaces.

use std::borrow::Cow;
use std::str::FromStr;

use quick_xml::XmlVersion;
use quick_xml::events::{BytesStart, Event};

use super::build_workbook_error;
use crate::error::FileErrorKind;

/// The start tag of an element.
pub(super) struct Element<'a>(BytesStart<'a>);

impl Element<'_> {
    pub(super) fn get_name(&self) -> &str {
        self.0.local_name().into_inner()
    }

    pub(super) fn get_attribute(&self, name: &str) -> Result<Option<Cow<'_, str>>, FileErrorKind> {
        for attribute in self.0.attributes().with_checks(false) {
            let attribute = attribute.map_err(build_workbook_error)?;
            if attribute.key.local_name().into_inner() == name {
                let value = attribute.normalized_value(XmlVersion::Implicit1_0);
                return value.map(Some).map_err(build_workbook_error);
            }
        }
        Ok(None)
    }

    pub(super) fn parse_attribute<T: FromStr>(
        &self,
        name: &str,
    ) -> Result<Option<T>, FileErrorKind> {
        let value = self.get_attribute(name)?.map(|text| text.parse());
        value
            .transpose()
            .map_err(|_| build_workbook_error(format!("the attribute {name} is malformed")))
    }

    pub(super) fn require_attribute<T: FromStr>(&self, name: &str) -> Result<T, FileErrorKind> {
        self.parse_attribute(name)?
            .ok_or_else(|| build_workbook_error(format!("the attribute {name} is missing")))
    }

    pub(super) fn parse_flag(&self, name: &str) -> Result<Option<bool>, FileErrorKind> {
        Ok(self
            .get_attribute(name)?
            .map(|text| matches!(&*text, "1" | "true")))
    }
}

pub(super) struct XmlReader<'a>(quick_xml::Reader<&'a [u8]>);

impl<'a> XmlReader<'a> {
    pub(super) fn new(text: &'a str) -> Self {
        let mut reader = quick_xml::Reader::from_str(text);
        reader.config_mut().expand_empty_elements = true;
        Self(reader)
    }

    /// Enters the next element at any depth.
    pub(super) fn read_element(&mut self) -> Result<Option<Element<'a>>, FileErrorKind> {
        loop {
            match self.0.read_event().map_err(build_workbook_error)? {
                Event::Start(tag) => return Ok(Some(Element(tag))),
                Event::Eof => return Ok(None),
                _ => {}
            }
        }
    }

    /// Enters the next element with `name` at any depth.
    pub(super) fn find_element(
        &mut self,
        name: &str,
    ) -> Result<Option<Element<'a>>, FileErrorKind> {
        while let Some(element) = self.read_element()? {
            if element.get_name() == name {
                return Ok(Some(element));
            }
        }
        Ok(None)
    }

    /// Enters the next child of the current element that has one of `names`, or leaves the current
    /// element.
    pub(super) fn find_child(
        &mut self,
        names: &[&str],
    ) -> Result<Option<Element<'a>>, FileErrorKind> {
        let mut depth = 0usize;
        loop {
            match self.read_inner_event()? {
                Event::Start(tag)
                    if depth == 0 && names.contains(&tag.local_name().into_inner()) =>
                {
                    return Ok(Some(Element(tag)));
                }
                Event::Start(_) => depth += 1,
                Event::End(_) if depth == 0 => return Ok(None),
                Event::End(_) => depth -= 1,
                _ => {}
            }
        }
    }

    pub(super) fn leave_element(&mut self) -> Result<(), FileErrorKind> {
        self.find_child(&[]).map(drop)
    }

    /// Returns the text of the current element, and leaves it.
    pub(super) fn read_text(&mut self) -> Result<Cow<'a, str>, FileErrorKind> {
        let mut text = Cow::Borrowed("");
        loop {
            match self.read_inner_event()? {
                Event::Text(part) => text += part.xml10_content(),
                Event::CData(part) => text += part.xml10_content(),
                Event::GeneralRef(name) => {
                    let reference = format!("&{};", &*name);
                    *text.to_mut() +=
                        &quick_xml::escape::unescape(&reference).map_err(build_workbook_error)?;
                }
                Event::Start(_) => return Err(build_workbook_error("a value contains an element")),
                Event::End(_) => return Ok(text),
                _ => {}
            }
        }
    }

    /// Returns the concatenated runs of the current string, without phonetic hints, and leaves it.
    pub(super) fn read_rich_text(&mut self) -> Result<Cow<'a, str>, FileErrorKind> {
        let mut text = Cow::Borrowed("");
        while let Some(child) = self.find_child(&["t", "r"])? {
            if child.get_name() == "t" {
                text += self.read_text()?;
                continue;
            }
            while self.find_child(&["t"])?.is_some() {
                text += self.read_text()?;
            }
        }
        Ok(decode_text(text))
    }

    fn read_inner_event(&mut self) -> Result<Event<'a>, FileErrorKind> {
        match self.0.read_event().map_err(build_workbook_error)? {
            Event::Eof => Err(build_workbook_error("a part is truncated")),
            event => Ok(event),
        }
    }
}

/// Returns the text that a string or the saved value of a formula stands for.
pub(super) fn decode_text(text: Cow<'_, str>) -> Cow<'_, str> {
    if text.contains("_x") {
        decode_character_escapes(&text).into()
    } else {
        text
    }
}

/// Replaces each escape like `_x000D_` with its character.
fn decode_character_escapes(mut text: &str) -> String {
    let mut decoded = String::with_capacity(text.len());
    while let Some((prefix, rest)) = text.split_once("_x") {
        decoded.push_str(prefix);
        let digits = rest.get(..5).and_then(|code| code.strip_suffix('_'));
        match digits.and_then(|digits| char::from_u32(u32::from_str_radix(digits, 16).ok()?)) {
            Some(character) => {
                decoded.push(character);
                text = &rest[5..];
            }
            None => {
                decoded.push_str("_x");
                text = rest;
            }
        }
    }
    decoded + text
}
