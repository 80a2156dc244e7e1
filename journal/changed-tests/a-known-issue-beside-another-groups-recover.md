# A known issue beside another group's `recover`

The audit's verdict now names a known issue even if a `recover` also excuses the breach. A second reader found that as strict: the same runs pass and fail, and only the last line says more.
