//! The regular expressions that an L7 rule may have.
//!
//! Proxies use PCRE2, with a limit on each match. Only what `regex_syntax` reads in the same way passes here.
//! That has no backreference, lookaround, recursion or verb, and so no way to lift the limit.

use regex_syntax::{
    ast::{
        self, AssertionKind, Ast, ClassSetBinaryOp, ClassSetItem, Flag, Flags, FlagsItemKind,
        GroupKind, HexLiteralKind, Literal, LiteralKind, parse::ParserBuilder,
    },
    hir::{Hir, HirKind, translate::TranslatorBuilder},
};

/// The most parts that one may have, once each counted repetition is written out.
const MAX_PARTS: usize = 1_000;
const MAX_NAME_BYTES: usize = 32;
const MAX_DEPTH: u32 = 32;

/// An error says what is wrong with it.
pub fn check(text: &str) -> Result<(), String> {
    let parsed = ParserBuilder::new().nest_limit(MAX_DEPTH).build().parse(text);
    let parsed = parsed.map_err(|it| it.kind().to_string())?;
    ast::visit(&parsed, Shared(text))?;
    let meaning =
        TranslatorBuilder::new().unicode(false).utf8(false).build().translate(text, &parsed);
    let meaning = meaning.map_err(|it| it.kind().to_string())?;
    require(parts(&meaning) <= MAX_PARTS, "it repeats too much").map_err(String::from)
}

fn parts(hir: &Hir) -> usize {
    let within = hir.kind().subs().iter().map(parts).fold(0, usize::saturating_add);
    match hir.kind() {
        HirKind::Repetition(it) => within.saturating_mul(it.max.unwrap_or(it.min).max(1) as usize),
        HirKind::Literal(it) => it.0.len(),
        _ => within.max(1),
    }
}

type Verdict = Result<(), &'static str>;

fn require(holds: bool, otherwise: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err(otherwise) }
}

/// Refuses what the two read differently.
struct Shared<'a>(&'a str);

/// Whether PCRE2 takes these brackets for `[:name:]`, `[.name.]` or `[=name=]`.
fn is_posix(class: &str) -> bool {
    matches!(class.as_bytes(), [b'[', first @ (b':' | b'.' | b'='), .., last, b']'] if first == last)
}

const SETS: &str = "escape each [, &&, -- and ~~ within brackets";

impl ast::Visitor for Shared<'_> {
    type Output = ();
    type Err = &'static str;

    fn finish(self) -> Verdict {
        Ok(())
    }

    fn visit_pre(&mut self, ast: &Ast) -> Verdict {
        use AssertionKind::{
            EndLine, EndText, NotWordBoundary, StartLine, StartText, WordBoundary,
        };
        match ast {
            Ast::Flags(it) => check_flags(&it.flags),
            Ast::Group(it) if let GroupKind::CaptureName { name, .. } = &it.kind => require(
                name.name.len() <= MAX_NAME_BYTES
                    && name.name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_'),
                "a group's name has up to 32 letters, digits and underscores",
            ),
            Ast::ClassBracketed(it) => require(
                !is_posix(&self.0[it.span.start.offset..it.span.end.offset]),
                "write a named class within brackets, as in [[:alpha:]]",
            ),
            Ast::Group(it) => it.flags().map_or(Ok(()), check_flags),
            Ast::Literal(it) => check_literal(it),
            Ast::Assertion(it) => require(
                matches!(
                    it.kind,
                    StartLine | EndLine | StartText | EndText | WordBoundary | NotWordBoundary
                ),
                r"the only anchors are ^, $, \A, \z, \b and \B",
            ),
            Ast::Repetition(it) => require(
                !matches!(*it.ast, Ast::Repetition(_) | Ast::Assertion(_)),
                "a repetition or an anchor cannot be repeated",
            ),
            _ => Ok(()),
        }
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Verdict {
        match item {
            ClassSetItem::Bracketed(_) => Err(SETS),
            ClassSetItem::Literal(it) => check_literal(it),
            ClassSetItem::Range(it) => check_literal(&it.start).and(check_literal(&it.end)),
            _ => Ok(()),
        }
    }

    fn visit_class_set_binary_op_pre(&mut self, _: &ClassSetBinaryOp) -> Verdict {
        Err(SETS)
    }
}

fn check_flags(flags: &Flags) -> Verdict {
    let is_own = |it: &ast::FlagsItem| {
        matches!(it.kind, FlagsItemKind::Flag(Flag::CRLF | Flag::Unicode | Flag::IgnoreWhitespace))
    };
    require(!flags.items.iter().any(is_own), "the only flags are i, m, s and U")
}

fn check_literal(literal: &Literal) -> Verdict {
    let is_own = match &literal.kind {
        LiteralKind::HexFixed(kind) => *kind != HexLiteralKind::X,
        kind => matches!(kind, LiteralKind::HexBrace(_)),
    };
    require(!is_own, r"write a byte as \xHH")
}
