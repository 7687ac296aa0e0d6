# 3884: One call of a function is computed in one stage

Subsystem: Plans and the planner

## The problem

One result of a bootstrap was written whole and by one of its rows, and the two differed. The planner had moved the selection below the function, so a second stage called it on other blocks, with other random numbers.

Reading the planner showed two more ways to a second stage: one result that is written in two kinds of chunks, and two outputs of one call of which [different parts](bugs/943-parts-of-a-functions-result.md) are read.

## Options

| Option | Verdict |
|---|---|
| Only for functions whose trial draws | A function may draw only for real values, or from a generator of its own (3486). |
| Never move a selection below a function | It closes one way of three, and adds a stage to every selected result. |
| **Count the stages that make each call, and plan again if there are two** | Chosen. It checks the property itself, and changes no plan that had it already. |

The second plan stores the function's output, and all selections and other chunks read from there. They share one part, so two years of ten still read two years. If the outputs of a call would have different parts, the whole is computed.

## What stays

Results of one `apply_ufunc` or `map_blocks` that keep different core dimensions are separate calls, as the manual says. Each has one value, but an unseeded function draws other numbers for each kind.
