//! One field of an object, and errors that name it and its value.

use std::fmt;

use super::value::{Metadata, Value};

/// A field that may be absent.
pub(super) struct Field<'a> {
    pub(super) name: &'static str,
    pub(super) value: Option<Value<'a>>,
}

impl<'a> Field<'a> {
    #[cold]
    pub(super) fn reject(&self, problem: impl fmt::Display) -> String {
        match &self.value {
            Some(value) => format!("{} {value} is invalid: {problem}", self.name),
            None => format!("{} is missing: {problem}", self.name),
        }
    }

    pub(super) fn set_value(&mut self, value: Value<'a>) -> Result<(), String> {
        self.value.replace(value).map_or(Ok(()), |_| Err(self.reject("the field is repeated")))
    }

    pub(super) fn parse_string<'b, T>(
        &'b self,
        expected: impl fmt::Display,
        parse: impl FnOnce(&'b str) -> Option<T>,
    ) -> Result<T, String> {
        let parsed = if let Some(Value::String(text)) = &self.value { parse(text) } else { None };
        parsed.ok_or_else(|| self.reject(format_args!("expected {expected}")))
    }

    /// Returns the one of `keywords` that the value equals in any case.
    pub(super) fn parse_keyword(&self, keywords: [&'static str; 2]) -> Result<&'static str, String> {
        let find_keyword = |text| keywords.into_iter().find(|keyword| keyword.eq_ignore_ascii_case(text));
        self.parse_string(format_args!("{:?} or {:?}", keywords[0], keywords[1]), find_keyword)
    }

    pub(super) fn get_label(&self) -> Result<&str, String> {
        self.parse_string("a string of 1 to 63 letters, digits or hyphens", Some)
    }

    /// Returns an optional integer from 1 to `max_value`.
    pub(super) fn get_integer<T: Copy + Into<u64> + TryFrom<u64>>(&self, max_value: T) -> Result<Option<T>, String> {
        match self.value {
            None => Ok(None),
            Some(Value::Unsigned(number @ 1..)) if number <= max_value.into() => Ok(number.try_into().ok()),
            _ => Err(self.reject(format_args!("expected an integer from 1 to {}", max_value.into()))),
        }
    }

    pub(super) fn get_metadata(&self) -> Result<&Metadata<'a>, String> {
        match &self.value {
            None => Ok(const { &Metadata::new() }),
            Some(Value::Object(Ok(metadata))) => Ok(metadata),
            Some(Value::Object(Err(problem))) => Err(self.reject(problem)),
            _ => Err(self.reject("expected an object with string values")),
        }
    }
}
