//! The XML of requests and answers.

use std::fmt::Display;

use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::error::{Code, Result};

/// The body of a bulk DELETE.
#[derive(Deserialize)]
pub struct Delete {
    #[serde(rename = "Object", default)]
    pub objects: Vec<Named>,
    #[serde(rename = "Quiet", default)]
    pub quiet: bool,
}

/// A version or a condition here is refused, not ignored.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Named {
    #[serde(rename = "Key")]
    pub key: String,
}

/// The body that completes a multipart upload.
#[derive(Deserialize)]
pub struct Complete {
    #[serde(rename = "Part", default)]
    pub parts: Vec<Part>,
}

#[derive(Deserialize)]
pub struct Part {
    #[serde(rename = "PartNumber")]
    pub number: u16,
    #[serde(rename = "ETag")]
    pub etag: String,
}

pub fn parse<T: DeserializeOwned>(document: &str) -> Result<T> {
    quick_xml::de::from_str(document).map_err(|error| Code::MalformedXML.because(error))
}

/// An element that is being written.
pub struct Element {
    name: &'static str,
    text: String,
}

impl Element {
    pub fn new(name: &'static str) -> Self {
        Self { name, text: format!("<{name}>") }
    }

    pub fn field(mut self, name: &str, value: impl Display) -> Self {
        let value = quick_xml::escape::escape(value.to_string());
        self.text.extend(["<", name, ">", &value, "</", name, ">"]);
        self
    }

    pub fn optional(self, name: &str, value: Option<impl Display>) -> Self {
        value.into_iter().fold(self, |element, value| element.field(name, value))
    }

    pub fn children(mut self, children: impl IntoIterator<Item = Self>) -> Self {
        self.text.extend(children.into_iter().map(Self::finish));
        self
    }

    pub fn finish(mut self) -> String {
        self.text.extend(["</", self.name, ">"]);
        self.text
    }
}
