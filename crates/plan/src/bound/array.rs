//! What an operator yields: a node of the graph, and the schema under which users see it.
//!
//! A node knows only what computing needs. Renaming, transposing or squeezing an array therefore changes
//! its schema and no node, and arrays that differ only in such ways are computed once.
//!
//! ```text
//!   schema   lon      year                    lat is a scalar coordinate
//!             │        │ labelled 2019, 2020
//!   node     longitude time   lat (1 element, hidden)
//! ```

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use gridshift_grid::InvalidRequest;

use super::graph::{Axis, Graph, NodeId, TileLengths};
use crate::schema::Schema;

/// One of the arrays that an operator yields. Many arrays may share a node.
#[derive(Clone)]
pub(crate) struct Array {
    /// The name of the array's variable.
    pub variable: String,
    /// The function that made the array, if it is a reduction.
    pub function: Option<&'static str>,
    /// Whether other functions were applied beside that one, so that its name must say which it is.
    pub has_siblings: bool,
    pub node: NodeId,
    pub schema: Rc<Schema>,
    /// The index among the graph's derivations of the one that gives the array its attributes.
    pub derivation: usize,
    /// How the node has each dimension of the schema. Its other axes have one element, and are *hidden*.
    pub links: Rc<BTreeMap<String, AxisLink>>,
    /// The node and the derivation of the array's count of valid values, if it is a reduction.
    pub count: Option<(NodeId, usize)>,
    /// The tile lengths, by the names of the node's axes.
    pub chunks: Rc<TileLengths>,
}

/// The axis of a node that a dimension of a schema stands for.
#[derive(Clone)]
pub(crate) struct AxisLink {
    /// The name of the node's axis.
    pub node_dim: String,
    /// The axis that has the dimension's labels, if the node's axis has others.
    pub relabelled: Option<Axis>,
}

impl AxisLink {
    pub fn to(node_dim: &str) -> Self {
        Self { node_dim: node_dim.into(), relabelled: None }
    }
}

impl Array {
    /// An array whose `schema` has the names and the labels of its node's axes.
    pub fn new(variable: &str, node: NodeId, schema: Schema, derivation: usize) -> Self {
        let links = schema.dim_names().map(|dim| (dim.clone(), AxisLink::to(dim))).collect();
        Self {
            variable: variable.into(),
            function: None,
            has_siblings: false,
            node,
            schema: Rc::new(schema),
            derivation,
            links: Rc::new(links),
            count: None,
            chunks: Rc::default(),
        }
    }

    /// An array that is computed from this one, with the same name, schema and tile lengths.
    pub fn computed_as(&self, node: NodeId, derivation: usize) -> Self {
        let (variable, function, has_siblings, count) = (self.name(), None, false, None);
        Self { variable, function, has_siblings, node, derivation, count, ..self.clone() }
    }

    /// The array's name, such as `t2m` or `t2m_mean`.
    pub fn name(&self) -> String {
        match self.function.filter(|_| self.has_siblings) {
            Some(function) => format!("{}_{function}", self.variable),
            None => self.variable.clone(),
        }
    }

    pub fn schema_mut(&mut self) -> &mut Schema {
        Rc::make_mut(&mut self.schema)
    }

    pub fn links_mut(&mut self) -> &mut BTreeMap<String, AxisLink> {
        Rc::make_mut(&mut self.links)
    }

    /// The node's name for `dim`, if the array has that dimension.
    pub fn node_dim(&self, dim: &str) -> Option<&String> {
        Some(&self.links.get(dim)?.node_dim)
    }

    /// The dimension that the node's axis `node_dim` stands for, unless that is hidden.
    pub fn shown_dim(&self, node_dim: &str) -> Option<&String> {
        self.links.iter().find(|(_, link)| link.node_dim == node_dim).map(|(dim, _)| dim)
    }

    /// The axis that has the labels of `dim`, if the array has that dimension. It may have another name.
    pub fn axis<'a>(&'a self, graph: &'a Graph, dim: &str) -> Option<&'a Axis> {
        let AxisLink { node_dim, relabelled } = self.links.get(dim)?;
        relabelled.as_ref().or_else(|| graph.nodes[self.node].axis(node_dim))
    }

    /// Hides `dim`, which has one element. See [`Schema::squeeze`].
    pub fn squeeze(&mut self, dim: &str, drops: bool) {
        self.links_mut().remove(dim);
        self.schema_mut().squeeze(dim, drops);
    }

    /// `wanted`, followed by as few primes as make it differ from the names of the node's axes.
    pub fn unused_node_dim(&self, graph: &Graph, wanted: &str) -> String {
        let mut name = wanted.to_owned();
        while graph.nodes[self.node].axis(&name).is_some() {
            name.push('\'');
        }
        name
    }
}

/// Refuses `dim` unless one of `arrays` has it.
pub(super) fn check_dim(arrays: &[Array], dim: &str) -> Result<(), InvalidRequest> {
    if arrays.iter().any(|array| array.schema.has_dim(dim)) {
        return Ok(());
    }
    let known: BTreeSet<_> = arrays.iter().flat_map(|array| array.schema.dim_names()).collect();
    Err(InvalidRequest::unknown("dimension", dim, known))
}
