//! Binding a `Concat`, and pushing selections down to its parts (journal 1600).
//!
//! ```text
//!   parts      |— historical —————|— scenario ——|— NaN —|
//!   selection              [——————————)
//!   becomes                |——————|———|                     the third part is not read
//! ```

use std::{collections::BTreeSet, ops::Range, rc::Rc};

use gridshift_grid::{
    Encoding, IndexMap, InvalidRequest,
    index::{length, total},
};
use gridshift_reduce::Expr;

use super::{
    array::{Array, AxisLink},
    broadcast::Broadcast,
    graph::{Axis, ConcatNode, ConcatPart, Graph, MAX_TOTAL_BYTES, NodeId, NodeKind, Operand},
    links, map,
    picks::Picks,
    select,
};
use crate::{
    logical::{
        check_name, invalid_operator,
        operator::{Concat, OperatorId},
    },
    schema::{attributes::Derivation, coordinate::Coordinate, view::CoordinateOrigin},
    view::hull,
};

/// The most arrays behind one concatenation, through all that are nested in it. A task lists those
/// that it reads.
const MAX_ARRAYS: usize = 2048;

/// The concatenation of the one array of each of `inputs`.
pub(super) fn bind(
    graph: &mut Graph,
    id: OperatorId,
    Concat { dim, .. }: &Concat,
    inputs: &[&[Array]],
) -> Result<Array, InvalidRequest> {
    check_name(id, dim)?;
    let (mut arrays, mut seen) = (map::operands_of(id, inputs)?, BTreeSet::new());
    for array in &mut arrays {
        let schema = array.schema_mut();
        schema.drop_coordinates_along(dim);
        schema.drop_coordinate(dim);
        let key = |coordinate: &Coordinate| (coordinate.name.clone(), coordinate.is_index());
        schema.coordinates.retain(|coordinate| !seen.contains(&key(coordinate)));
        // Only the writer can tell whether what operands have in common is anything.
        let is_certain = |coordinate: &&Coordinate| {
            coordinate.is_attached
                && !matches!(*coordinate.view.origin, CoordinateOrigin::Common(_))
        };
        seen.extend(schema.coordinates.iter().filter(is_certain).map(key));
    }
    let Broadcast { arrays, operands, mut axes, mut schema, mut links } =
        Broadcast::apart_from(graph, arrays, dim)?;
    let len = total(arrays.iter().map(|array| array.schema.len_of(dim).unwrap_or(1)));
    if len > MAX_TOTAL_BYTES {
        return Err(invalid_operator(id, format!("`{dim}` would have {len} elements")));
    }
    let node_dim = if let Some(link) = links.get(dim) {
        link.node_dim.clone()
    } else {
        let mut name = dim.clone();
        while arrays.iter().any(|array| graph.nodes[array.node].axis(&name).is_some()) {
            name.push('\'');
        }
        axes.insert(0, graph.given_axis(&name, len, None));
        schema.insert_dim(0, (dim.clone(), len), None);
        name
    };
    for axis in axes.iter_mut().filter(|axis| axis.dim == node_dim) {
        *axis = graph.given_axis(&node_dim, len, None);
    }
    schema.dims.iter_mut().filter(|(name, _)| name == dim).for_each(|(_, size)| *size = len);
    links.insert(dim.clone(), AxisLink::to(&node_dim));

    // A tile length that was asked of a part now counts the elements of the whole.
    let chunks = axes.iter().filter_map(|axis| {
        let size = arrays.iter().find_map(|array| {
            let (size, counted) = array.chunks.get(&axis.dim)?;
            (graph.nodes[array.node].axis(&axis.dim)?.labels == *counted).then_some(size)
        })?;
        Some((axis.dim.clone(), (*size, axis.labels.clone())))
    });
    let (chunks, links) = (Rc::new(chunks.collect()), Rc::new(links));
    let derivations: Vec<_> = arrays.iter().map(|array| array.derivation).collect();
    let (node, derivation) = concatenate(graph, (operands, derivations), axes, &node_dim)?;
    Ok(Array { links, chunks, ..Array::new(&arrays[0].name(), node, schema, derivation) })
}

/// If `array` is a concatenation, gives its node the dates that `dim` has been assigned. Tiles and
/// sub-shuffles are sized along a node's axis of dates, and each time step would otherwise be a tile.
pub(super) fn adopt_dates(
    graph: &mut Graph,
    array: &mut Array,
    dim: &str,
) -> Result<(), InvalidRequest> {
    let has_dates = array.axis(graph, dim).is_some_and(|axis| graph.times(axis).is_some());
    if has_dates && matches!(graph.nodes[array.node].kind, NodeKind::Concat(_)) {
        links::apply_labels(graph, array, dim)?;
    }
    Ok(())
}

/// The node with these `axes` that has `operands` one after another along `dim`, and its derivation
/// from theirs. It keeps their stored bits if those mean the same in all.
pub(super) fn concatenate(
    graph: &mut Graph,
    (operands, derivations): (Vec<Operand>, Vec<usize>),
    axes: Vec<Axis>,
    dim: &str,
) -> Result<(NodeId, usize), InvalidRequest> {
    let encodings: Vec<Encoding> =
        operands.iter().map(|operand| graph.nodes[operand.node].encoding.clone()).collect();
    let keeps_bits = operands.iter().all(|operand| graph.has_stored_bits(operand.node))
        && encodings.iter().all(|encoding| *encoding == encodings[0]);
    let part = |operand: Operand| {
        let along = graph.nodes[operand.node].axis(dim).filter(|_| !operand.dropped.contains(dim));
        let (len, mut operands) = (along.map_or(1, Axis::len), Vec::new());
        let expr = map::inline(graph, operand, &mut operands)?;
        Ok(ConcatPart { len, operands, expr: (!keeps_bits).then_some(expr) })
    };
    let parts = operands.into_iter().map(part).collect::<Result<_, InvalidRequest>>()?;
    let kind = NodeKind::Concat(ConcatNode::new(graph, dim, parts)?);
    let encoding = if keeps_bits { encodings[0].clone() } else { Expr::promoted(&encodings) };
    // It is derived in either case, since that refuses dates, whose units may differ.
    let (first, decoded) = (derivations[0], graph.derive(Derivation::Concat(derivations)));
    Ok((graph.add(kind, axes, encoding)?, if keeps_bits { first } else { decoded }))
}

impl ConcatNode {
    pub(super) fn new(
        graph: &Graph,
        dim: &str,
        parts: Vec<ConcatPart>,
    ) -> Result<Self, InvalidRequest> {
        let behind = |operand: &Operand| {
            graph.concatenation_behind(operand.node).map_or(1, |inner| inner.arrays)
        };
        let arrays = parts.iter().flat_map(|part| &part.operands).map(behind).sum();
        if arrays > MAX_ARRAYS {
            return Err(InvalidRequest::Plan(format!(
                "a concatenation reads more than {MAX_ARRAYS} arrays; store some of them together first"
            )));
        }
        Ok(Self { dim: dim.into(), parts, split_into: Vec::new(), arrays })
    }

    /// Whether `dim` is one of several axes that share the parts. No selection along it reaches those.
    pub fn is_split_into(&self, dim: &str) -> bool {
        self.split_into.iter().any(|(name, _)| name == dim)
    }

    pub fn operands(&self) -> impl Iterator<Item = &Operand> {
        self.parts.iter().flat_map(|part| &part.operands)
    }

    /// Each part with its positions, if the first part begins at `start`.
    pub fn placed_parts(&self, start: u64) -> impl Iterator<Item = (&ConcatPart, Range<u64>)> {
        self.parts.iter().scan(start, |end, part| {
            *end += part.len;
            Some((part, *end - part.len..*end))
        })
    }

    /// The concatenation of only these `positions` of `dim`. `narrow` does the same to an operand.
    pub(super) fn narrowed(
        &self,
        dim: &str,
        positions: &Range<u64>,
        mut narrow: impl FnMut(NodeId, &Range<u64>) -> Result<NodeId, InvalidRequest>,
    ) -> Result<Self, InvalidRequest> {
        let mut parts = Vec::new();
        for (part, Range { start, end }) in self.placed_parts(0) {
            let (mut part, mut kept) = (part.clone(), positions.clone());
            if dim == self.dim {
                kept = kept.start.clamp(start, end) - start..kept.end.clamp(start, end) - start;
                part.len = length(&kept);
            }
            if !kept.is_empty() {
                for operand in
                    part.operands.iter_mut().filter(|operand| !operand.dropped.contains(dim))
                {
                    operand.node = narrow(operand.node, &kept)?;
                }
                parts.push(part);
            }
        }
        Ok(Self { dim: self.dim.clone(), parts, split_into: self.split_into.clone(), ..*self })
    }

    /// The concatenation of only the elements of `picks`. `None` if they go back and forth between the
    /// parts, so that each few would need a part of their own.
    pub(super) fn picked(
        &self,
        graph: &mut Graph,
        picks: &Picks,
    ) -> Result<Option<Self>, InvalidRequest> {
        // Another operand of a map may have an axis with the name of one that has been split.
        let takes_name = !self.split_into.is_empty()
            && (picks.dim == self.dim || picks.positions.contains_key(&self.dim));
        if takes_name || picks.positions.keys().any(|dim| self.is_split_into(dim)) {
            return Ok(None);
        }
        let Some(along) = picks.positions.get(&self.dim) else {
            let parts = self.parts.iter().map(|part| part.picked(graph, picks, part.len));
            let parts = parts.collect::<Result<_, _>>()?;
            let split_into = self.split_into.clone();
            return Ok(Some(Self { split_into, ..Self::new(graph, &self.dim, parts)? }));
        };
        let placed: Vec<_> = self.placed_parts(0).collect();
        let (mut parts, mut start) = (Vec::new(), 0);
        while start < along.len() {
            // A roll visits one part twice.
            if parts.len() > placed.len() {
                return Ok(None);
            }
            let number = placed.partition_point(|(_, held)| held.end <= along.get(start));
            let (part, held) = &placed[number];
            let end = (start..along.len()).find(|&at| !held.contains(&along.get(at)));
            let stretch = start..end.unwrap_or(along.len());
            let within = |(dim, all): (&String, &IndexMap)| {
                let first = if *dim == self.dim { held.start } else { 0 };
                (dim.clone(), all.window(stretch.clone()).iter().map(|at| at - first).collect())
            };
            let positions = picks.positions.iter().map(within).collect();
            let of_part = Picks { dim: picks.dim.clone(), positions, named_by: None };
            parts.push(part.picked(graph, &of_part, length(&stretch))?);
            start = stretch.end;
        }
        Self::new(graph, &picks.dim, parts).map(Some)
    }
}

impl ConcatPart {
    /// The part, now `len` long, that has only the elements of `picks`.
    fn picked(&self, graph: &mut Graph, picks: &Picks, len: u64) -> Result<Self, InvalidRequest> {
        // The labels of an operand do not matter here, and a range is read without a view.
        let only = picks.positions.get(&picks.dim).filter(|_| picks.positions.len() == 1);
        let span = only.map(|positions| hull(positions, 0..positions.len()));
        let range = span.filter(|span| only == Some(&span.clone().into()));
        let mut part = Self { len, ..self.clone() };
        for operand in &mut part.operands {
            operand.node = match &range {
                Some(_) if operand.dropped.contains(&picks.dim) => operand.node,
                Some(range) => select::narrow(graph, operand.node, &picks.dim, range)?,
                None => picks.of_operand(graph, operand).of(graph, operand.node)?,
            };
        }
        Ok(part)
    }
}

impl Graph<'_> {
    /// The concatenation that `node` is, or is a selection from.
    fn concatenation_behind(&self, node: NodeId) -> Option<&ConcatNode> {
        match &self.nodes[node].kind {
            NodeKind::Concat(concat) => Some(concat),
            NodeKind::Slice { whole, .. } => self.concatenation_behind(*whole),
            _ => None,
        }
    }

    /// Whether the elements of `node` are those that sources store, and not computed or decoded ones.
    pub(super) fn has_stored_bits(&self, node: NodeId) -> bool {
        match self.concatenation_behind(node).map(|concat| &concat.parts[0]) {
            Some(first) => first.expr.is_none() && self.has_stored_bits(first.operands[0].node),
            None => matches!(self.nodes[node].kind, NodeKind::Scan { .. }),
        }
    }
}
