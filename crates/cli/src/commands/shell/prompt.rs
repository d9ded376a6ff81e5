//! Line editing, history and completion.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use parking_lot::Mutex;
use rustyline::{
    CompletionType, Config, Context, Editor, Helper, completion::Completer, error::ReadlineError,
    highlight::Highlighter, hint::Hinter, history::FileHistory, validate::Validator,
};

use super::statement::FORMS;

const HISTORY_FILE: &str = ".ledgerline_history";

pub struct Prompt(Arc<Mutex<Editor<Words, FileHistory>>>);

impl Prompt {
    pub fn new() -> Result<Self> {
        let config = Config::builder().auto_add_history(true).completion_type(CompletionType::List);
        let mut editor = Editor::with_config(config.build())?;
        editor.set_helper(Some(Words));
        _ = history_file().map(|path| editor.load_history(&path));
        Ok(Self(Arc::new(Mutex::new(editor))))
    }

    /// `None` at the end of input. Waits on another thread, so that connections stay alive.
    pub async fn read(&self, prompt: &'static str) -> Result<Option<String>> {
        let editor = self.0.clone();
        let read = move || {
            let mut editor = editor.lock();
            let line = editor.readline(prompt);
            _ = history_file().map(|path| editor.append_history(&path));
            line
        };
        match tokio::task::spawn_blocking(read).await? {
            Ok(line) => Ok(Some(line)),
            Err(ReadlineError::Interrupted) => Ok(Some(String::new())),
            Err(ReadlineError::Eof) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}

fn history_file() -> Option<PathBuf> {
    Some(std::env::home_dir()?.join(HISTORY_FILE))
}

/// Completes a statement's name, and the fixed words that may follow it.
struct Words;

impl Completer for Words {
    type Candidate = String;

    fn complete(
        &self,
        line: &str,
        end: usize,
        _: &Context,
    ) -> rustyline::Result<(usize, Vec<String>)> {
        let statement = line[..end].rsplit(';').next().unwrap_or_default().trim_start();
        let typed = statement.rsplit(' ').next().unwrap_or_default();
        let choices: Vec<&str> = match statement.split_once(' ') {
            None | Some(("help", _)) => FORMS.iter().map(|form| form.name).collect(),
            Some((name, _)) => {
                let forms = FORMS.iter().filter(|form| form.name == name);
                let words = forms.flat_map(|form| form.arguments.split([' ', '[', ']', '|']));
                words.filter(|word| word.starts_with(char::is_lowercase)).collect()
            }
        };
        let matching = choices.into_iter().filter(|choice| choice.starts_with(typed));
        Ok((end - typed.len(), matching.map(|choice| format!("{choice} ")).collect()))
    }
}

impl Hinter for Words {
    type Hint = String;
}

impl Highlighter for Words {}
impl Validator for Words {}
impl Helper for Words {}
