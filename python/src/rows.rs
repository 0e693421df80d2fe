//! Hands long lists to Python one row at a time.

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::PyTuple;

type ConvertNextRow = dyn FnMut(Python<'_>) -> Option<PyResult<Py<PyAny>>> + Send + Sync;

/// An iterator that converts each row when Python asks for it. Other threads and signal handlers get the GIL
/// between two rows, whereas the conversion of a `Vec` holds it throughout.
#[pyclass(module = "quorate._native")]
pub(crate) struct Rows(Box<ConvertNextRow>);

impl<Row: for<'py> IntoPyObject<'py> + Send + Sync + 'static> From<Vec<Row>> for Rows {
    fn from(rows: Vec<Row>) -> Self {
        let mut rows = rows.into_iter();
        Self(Box::new(move |python| {
            Some(rows.next()?.into_py_any(python))
        }))
    }
}

#[pymethods]
impl Rows {
    fn __iter__(this: PyRef<'_, Self>) -> PyRef<'_, Self> {
        this
    }

    fn __next__(&mut self, python: Python<'_>) -> PyResult<Option<Py<PyAny>>> {
        (self.0)(python).transpose()
    }
}

/// Returns `row`, which the garbage collector then skips. The collector holds the GIL while it visits all
/// objects, and by itself skips no subclass of `tuple`. `row` must have no field that can refer to it.
#[pyfunction]
#[allow(unsafe_code)]
pub(crate) fn untrack_row(row: Bound<'_, PyTuple>) -> Bound<'_, PyTuple> {
    // SAFETY: `row` is a live object of a type with garbage collection, and the thread is attached.
    // The function accepts an object that is untracked already.
    unsafe { pyo3::ffi::PyObject_GC_UnTrack(row.as_ptr().cast()) };
    row
}
