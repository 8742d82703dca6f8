#include "../../examples/plant/plant.cpp"  // NOLINT(bugprone-suspicious-include)

struct Unused {};
TANDEM_FIELDS(Unused)

// The module's description lists whatever some function emits.
[[gnu::used]] static void emit_unused(tandem::Context& ctx) {
    ctx.emit(Unused{});
}
