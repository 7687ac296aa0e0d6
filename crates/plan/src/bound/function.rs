//! Binding a `Function`: its arguments are lined up by their dimensions, and each output has its new
//! dimensions first and then those of the arguments that the function keeps (journal 140).

use std::{rc::Rc, slice};

use aws_lc_rs::digest::{SHA256, digest};
use gridshift_grid::{Dtype, Encoding, InvalidRequest, index::product};
use gridshift_reduce::{Expr, FunctionArgument, FunctionAxis, MinCount, TileFunction};

use super::{
    aggregate::count_of,
    array::{Array, AxisLink, check_dim},
    graph::{Axis, FunctionNode, Graph, Node, NodeKind, Role, TileLengths},
    links::rename_axis,
    map,
    packed::{self, Arguments},
    reduced::Reducing,
};
use crate::{
    logical::{
        check_name, invalid_operator,
        operator::{Function, FunctionOutput, NewDimension, OperatorId},
    },
    options::ChunkSize,
    schema::{attributes::Derivation, coordinate::Coordinate, view::CoordinateOrigin},
};

/// The most values that a function returns for one cell of one output.
const MAX_LAYERS: u64 = 1 << 32;
/// The most memory that a plan may ask for, which keeps sums of it from overflowing.
const MAX_MEMORY_BYTES: u64 = 1 << 48;
/// The most memory that a plan may ask for with each element.
const MAX_BYTES_PER_ELEMENT: u64 = 1 << 10;

impl FunctionNode {
    /// Whether a part of the results along `dim` can be computed from that part of the arguments.
    pub(super) fn is_independent_along(&self, dim: &str) -> bool {
        let TileFunction { axes, needs_exact_blocks, .. } = &self.function;
        !needs_exact_blocks && axes.iter().any(|axis| axis.dim == dim && !axis.is_core)
    }

    /// Whether the results along `dim` are those of groups, each of which is computed by itself.
    pub(super) fn has_groups_along(&self, graph: &Graph, dim: &str) -> bool {
        let mut axes = self.roles.iter().flat_map(|role| graph.group_axes(role));
        !self.function.needs_exact_blocks && axes.any(|axis| axis.dim == dim)
    }
}

/// An array for each output of `function`.
pub(super) fn bind(
    graph: &mut Graph,
    id: OperatorId,
    function: &Function,
    inputs: &[&[Array]],
) -> Result<Vec<Array>, InvalidRequest> {
    let Function { code, outputs, .. } = function;
    if code.memory_bytes > MAX_MEMORY_BYTES || code.bytes_per_element > MAX_BYTES_PER_ELEMENT {
        return Err(invalid_operator(id, "its function asks for more memory than any node has"));
    }
    // A method needs no grant, and by another call's fingerprint it could resume that call's result.
    if code.is_method() && code.fingerprint != sha256(&code.method) {
        return Err(invalid_operator(id, "its fingerprint is not the SHA-256 of its method"));
    }
    let reducing = reducing(graph, id, function, inputs)?;
    if graph.nodes[reducing.input.node].axes.is_empty() {
        return Err(invalid_operator(id, "no argument of its function has a dimension; add one"));
    }
    let (input, mut call) = (&reducing.input, call(graph, id, function, inputs, &reducing)?);
    let mut reduced = reducing.reduced(graph, &call.roles)?.array;
    if function.grouping.is_none() {
        pack(graph, &mut call, input, &map::operands_of(id, inputs)?)?;
    }
    let mut kept = graph.reduced_axes(call.input, &call.roles);
    let mut chunks = (*input.chunks).clone();
    chunks.retain(|dim, _| kept.iter().any(|axis| axis.dim == *dim));
    // The packed dimensions that the outputs keep are layers of their tiles, which count from 0.
    for (axis, _) in call.packed.iter().rev().filter(|(_, role)| role.is_kept()) {
        let labels = graph.labels(axis).map(|all| all.take(axis.range.clone()));
        kept.insert(0, graph.given_axis(&axis.dim, axis.len(), labels));
        let link = reduced.links_mut().get_mut(&axis.dim).expect("an argument shows the axis");
        link.relabelled.get_or_insert_with(|| axis.clone());
    }
    if call.function.outputs.iter().any(|(_, layers)| !(1..=MAX_LAYERS).contains(layers)) {
        let problem = format!("an output must have 1 to {MAX_LAYERS} values for each cell");
        return Err(invalid_operator(id, problem));
    }
    let (call, chunks) = (Rc::new(call), Rc::new(chunks));
    let operands: Vec<_> = inputs.iter().map(|input| input[0].derivation).collect();
    let bind_output = |(number, (output, array)): (usize, (&FunctionOutput, _))| {
        check_name(id, &output.name)?;
        let (mut result, mut axes) = (reduced.clone(), kept.clone());
        for (place, new) in output.new_dims.iter().enumerate() {
            let (made, index) = new_axis(graph, id, new)?;
            if result.links_mut().insert(new.dim.clone(), AxisLink::to(&new.dim)).is_some() {
                let problem = format!("an output has the dimension `{}` twice", new.dim);
                return Err(invalid_operator(id, problem));
            }
            result.schema_mut().insert_dim(place, (new.dim.clone(), new.size), index);
            axes.insert(place, made);
        }
        // A function returns no missing integers, so its fill value masks nothing.
        let encoding = gridshift_reduce::OutputArray::encoding(&array);
        let node = graph.add_node(Node {
            kind: NodeKind::Function { call: Rc::clone(&call), output: number },
            axes,
            encoding: Encoding { missing: Vec::new(), ..encoding },
            chunks: Rc::clone(&chunks),
        })?;
        let attributes = output.attributes.as_ref().map(|own| serde_json::json!(own).to_string());
        let derivation =
            graph.derive(Derivation::Function { operands: operands.clone(), attributes });
        let (variable, chunks) = (output.name.clone(), Rc::clone(&chunks));
        Ok(Array { variable, chunks, ..result.computed_as(node, derivation) })
    };
    outputs.iter().zip(call.function.arrays()).enumerate().map(bind_output).collect()
}

/// The hash of `text`, in hexadecimal digits.
fn sha256(text: &str) -> String {
    let hash = digest(&SHA256, text.as_bytes());
    let (halves, _) = hash.as_ref().as_chunks();
    format!("{:032x}{:032x}", u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
}

/// The broadcast arguments. Their node has the names of the dimensions, by which the function knows them.
fn reducing(
    graph: &mut Graph,
    id: OperatorId,
    function: &Function,
    inputs: &[&[Array]],
) -> Result<Reducing, InvalidRequest> {
    let Function { over, whole, grouping, outputs, .. } = function;
    let mut input = arguments(graph, id, inputs)?;
    over.iter().chain(whole).try_for_each(|dim| check_dim(slice::from_ref(&input), dim))?;
    if grouping.as_ref().is_some_and(|by| by.keys.len() > 1 || by.neighbours().is_some()) {
        return Err(InvalidRequest::Plan(
            "a function reduces groups of one key, and no windows".into(),
        ));
    }
    for dim in Rc::clone(&input.schema).dim_names() {
        let node_dim = input.links[dim].node_dim.clone();
        rename_axis(graph, &mut input, &node_dim, dim)?;
    }
    let new_dims = outputs.iter().flat_map(|output| &output.new_dims).map(|new| new.dim.as_str());
    Reducing::new(graph, &input, (Some(over), grouping.as_ref()), new_dims, false)
}

/// The array whose elements are shuffled. A lone argument that needs no decoding keeps its bits.
fn arguments(
    graph: &mut Graph,
    id: OperatorId,
    inputs: &[&[Array]],
) -> Result<Array, InvalidRequest> {
    if let [[only]] = inputs
        && needs_no_decoding(&graph.nodes[only.node].encoding)
    {
        return Ok(only.clone());
    }
    let exprs: Vec<_> = (0..inputs.len()).map(Expr::input).collect();
    map::combine(graph, id, map::operands_of(id, inputs)?, &[], &exprs)
}

fn needs_no_decoding(encoding: &Encoding) -> bool {
    let Encoding { dtype, missing, valid_min, valid_max, scale, offset, decoded, .. } = encoding;
    let is_nan = |bits: &u64| match dtype {
        Dtype::F32 => f32::from_bits(*bits as u32).is_nan(),
        Dtype::F64 => f64::from_bits(*bits).is_nan(),
        _ => false,
    };
    dtype == decoded
        && missing.iter().all(is_nan)
        && [valid_min, valid_max, scale, offset].iter().all(|number| number.is_none())
}

fn call(
    graph: &mut Graph,
    id: OperatorId,
    function: &Function,
    inputs: &[&[Array]],
    reducing: &Reducing,
) -> Result<FunctionNode, InvalidRequest> {
    let (Function { over, whole, needs_exact_blocks, .. }, input) = (function, &reducing.input);
    // The function reduces and groups its axes as an aggregate would.
    let groups = count_of(graph, reducing, MinCount::default(), false)?;
    let needs_nan = graph.has_empty_group(&groups.roles);
    let outputs = function.outputs.iter().map(|output| output_type(output, needs_nan));
    let argument = |input: &&[Array]| {
        let encoding = &graph.nodes[input[0].node].encoding;
        let dims = input[0].schema.dim_names().cloned().collect();
        FunctionArgument { dtype: (!encoding.is_boolean).then_some(encoding.decoded), dims }
    };
    let axes = &graph.nodes[input.node].axes;
    let function_axis = |Axis { dim, range, .. }: &Axis| FunctionAxis {
        dim: dim.clone(),
        origin: range.start,
        positions: None,
        is_core: over.contains(dim) || whole.contains(dim),
    };
    Ok(FunctionNode {
        operator: id,
        input: input.node,
        roles: groups.roles,
        packed: Vec::new(),
        chunks: tile_lengths(function, input, axes)?,
        function: TileFunction {
            code: function.code.clone(),
            axes: axes.iter().map(function_axis).collect(),
            arguments: inputs.iter().map(argument).collect(),
            packed: Vec::new(),
            outputs: outputs.collect::<Result<_, _>>()?,
            needs_exact_blocks: *needs_exact_blocks,
        },
    })
}

/// Has `call` read its `arguments` packed, if that costs much less than their `broadcast`.
fn pack(
    graph: &mut Graph,
    call: &mut FunctionNode,
    broadcast: &Array,
    arguments: &[Array],
) -> Result<(), InvalidRequest> {
    let FunctionNode { input, roles, packed, chunks, function, .. } = call;
    let all = graph.nodes[*input].axes.iter().zip(roles.iter());
    let shown = all.filter(|(axis, _)| broadcast.schema.has_dim(&axis.dim));
    let (axes, shown_roles): (Vec<_>, Vec<_>) =
        shown.map(|(axis, role)| (axis.clone(), role.clone())).unzip();
    let role_of =
        |dim: &String| axes.iter().position(|axis| axis.dim == *dim).map(|at| &shown_roles[at]);
    let is_whole = |axis: &Axis| {
        role_of(&axis.dim) == Some(&Role::Collapsed)
            || matches!(chunks.get(&axis.dim), Some((ChunkSize::All, _)))
    };
    let arguments = Arguments { arrays: arguments, axes: axes.clone() };
    let chosen = arguments.axes_to_pack(is_whole, !function.needs_exact_blocks);
    if chosen.is_empty() {
        return Ok(());
    }
    *input = arguments.pack(graph, &chosen, is_whole)?;
    if !needs_no_decoding(&graph.nodes[*input].encoding) {
        *input = graph.add_node(packed::decoding(graph, *input)?)?;
    }
    let (first, others) = graph.nodes[*input].axes.split_first().expect("it has the packed axis");
    let role = |axis: &Axis| role_of(&axis.dim).expect("the axis is shown").clone();
    *roles = [Role::Collapsed].into_iter().chain(others.iter().map(role)).collect();
    *packed = chosen.iter().map(|axis| (axis.clone(), role(axis))).collect();
    chunks.retain(|dim, _| others.iter().any(|axis| axis.dim == *dim));

    function.axes.retain(|own| others.iter().any(|axis| axis.dim == own.dim));
    let dim = first.dim.clone();
    function.axes.insert(0, FunctionAxis { dim, origin: 0, positions: None, is_core: true });
    function.packed = chosen.iter().map(|axis| (axis.dim.clone(), axis.len())).collect();
    let kept =
        product(packed.iter().filter(|(_, role)| role.is_kept()).map(|(axis, _)| axis.len()));
    function.outputs.iter_mut().for_each(|(_, layers)| *layers = layers.saturating_mul(kept));
    Ok(())
}

/// The tile lengths that `function` needs along the `axes` of `input`.
fn tile_lengths(
    function: &Function,
    input: &Array,
    axes: &[Axis],
) -> Result<TileLengths, InvalidRequest> {
    let mut chunks = TileLengths::new();
    for axis @ Axis { dim, labels, .. } in axes {
        let asked = input.chunks.get(dim).filter(|(_, counted)| counted == labels);
        let size = match asked.map_or(ChunkSize::All, |(size, _)| *size) {
            _ if function.whole.contains(dim) => ChunkSize::All,
            _ if !function.needs_exact_blocks => continue,
            ChunkSize::Length(len) if len >= axis.len() => ChunkSize::All,
            ChunkSize::Auto => ChunkSize::All,
            size => size,
        };
        if size != ChunkSize::All && function.over.contains(dim) {
            let problem = format!("is cut along `{dim}`, which `{}` changes", function.code.name);
            return Err(InvalidRequest::variable(&input.name(), problem, "make it one chunk"));
        }
        chunks.insert(dim.clone(), (size, labels.clone()));
    }
    Ok(chunks)
}

/// The type and the layers of `output`. As in xarray, an empty period turns integers into floats.
fn output_type(
    output: &FunctionOutput,
    needs_nan: bool,
) -> Result<(Option<Dtype>, u64), InvalidRequest> {
    let dtype = (output.dtype != "bool").then(|| output.dtype.parse()).transpose()?;
    let layers = product(output.new_dims.iter().map(|new| new.size));
    let holds_nan = dtype.is_some_and(Dtype::is_float);
    Ok((if needs_nan && !holds_nan { Some(Dtype::F64) } else { dtype }, layers))
}

/// The axis and the index of a dimension that a function makes.
fn new_axis(
    graph: &mut Graph,
    id: OperatorId,
    new: &NewDimension,
) -> Result<(Axis, Option<Coordinate>), InvalidRequest> {
    let NewDimension { dim, size, labels, attributes } = new;
    check_name(id, dim)?;
    let attributes = serde_json::json!(attributes).to_string();
    let decoded = labels.as_ref().map(|labels| labels.decode(&attributes)).transpose()?;
    if decoded.as_ref().is_some_and(|labels| labels.count() != *size) {
        return Err(invalid_operator(id, format!("`{dim}` does not have {size} labels")));
    }
    let origin = labels.clone().map(|values| CoordinateOrigin::Given { values, attributes });
    let index = origin.map(|origin| Coordinate::index(dim, origin, *size));
    Ok((graph.given_axis(dim, *size, decoded), index))
}
