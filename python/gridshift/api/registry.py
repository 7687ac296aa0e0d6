"""The engine's registry of reductions, as `gridshift reductions --json` prints it."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass
from functools import cache
from typing import Any

from gridshift import engine
from gridshift.errors import RequestRefused


@dataclass(frozen=True)
class ParameterSpec:
    """The declaration of one parameter of a reduction."""

    name: str
    help: str
    kind: Any
    """One of "integer", "number", "fractions", or {"keyword": [WORD, ...]}."""
    default: str | None
    """As text. None if the parameter is required, which only the first can be."""

    def parse(self, text: str) -> Any:
        """The value that `text` spells, or else `text`, which the engine then refuses."""
        try:
            match self.kind:
                case "integer":
                    return int(text)
                case "number":
                    return _finite(text)
                case "fractions":
                    return [_finite(item) for item in text.split(",")]
        except ValueError:
            pass
        return text


@dataclass(frozen=True)
class ReductionSpec:
    """The declaration of a reduction."""

    name: str
    help: str
    parameters: Mapping[str, ParameterSpec]
    gives_label: bool = False
    """Whether its result is a label of the reduced dimension."""

    @property
    def required(self) -> ParameterSpec | None:
        """The parameter that has no default, if there is one."""
        return next(
            (parameter for parameter in self.parameters.values() if parameter.default is None), None
        )


@cache
def reductions() -> Mapping[str, ReductionSpec]:
    """Every reduction of one variable, by its name. The engine is asked once, when needed."""

    def spec(declared: Mapping[str, Any]) -> ReductionSpec:
        parameters = {
            parameter["name"]: ParameterSpec(
                parameter["name"], parameter["help"], parameter["kind"], parameter["default"]
            )
            for parameter in declared["parameters"]
        }
        gives_label = declared["result"] == "coordinate"
        return ReductionSpec(declared["name"], declared["help"], parameters, gives_label)

    listed = engine.ask("reductions")["reductions"]
    return {declared["name"]: spec(declared) for declared in listed if declared["inputs"] == 1}


def parse_call(spelled: str) -> tuple[str, dict[str, Any]]:
    """The name and the parameters in `NAME[:VALUE][:PARAMETER=VALUE]...`, unchecked."""
    name, *parts = spelled.split(":")
    spec = reductions().get(name, ReductionSpec(name, "", {}))
    parameters, unnamed = {}, spec.required
    for part in parts:
        key, is_named, text = part.partition("=")
        if unnamed and not is_named:
            key, text, unnamed = unnamed.name, part, None
        if key in parameters:
            raise RequestRefused(f"{name} has a parameter twice\n  Give each once.")
        parameters[key] = spec.parameters[key].parse(text) if key in spec.parameters else text
    return name, parameters


def _finite(text: str) -> float:
    if not abs(number := float(text)) < float("inf"):
        raise ValueError(text)
    return number
