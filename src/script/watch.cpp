#include "script/watch.hpp"

namespace tandem::script {

// The nearest parts come first, so that a change is blamed on the variable that leads to it most directly.
void Watch::add(const Engine& engine, Value root, const Exemption& is_exempt) {
    engine.machine().raw()->watch = this;
    way_ = {};
    engine(tandem_engine_walk_from, root);
    for (std::size_t next = 0; next < parts_.size();) {
        const auto [address, way] = parts_[next++];
        const std::uint32_t line = is_exempt ? engine(tandem_engine_line_of_maker, address) : 0;
        way_ = {way.variable, line != 0 ? line : way.line};
        engine(line != 0 && is_exempt(line) ? tandem_engine_mark_part_as_scratch : tandem_engine_look_into, address);
    }
    parts_.clear();
}

void Watch::add_except(const Engine& engine, Value root, const std::function<bool(Value)>& is_left_out) {
    engine.machine().raw()->watch = this;
    way_ = {};
    engine(tandem_engine_walk_from, root);
    for (std::size_t next = 0; next < parts_.size();) {
        const auto [address, way] = parts_[next++];
        way_ = way;
        const Value object = engine(tandem_engine_object_at, address);
        if (object == undefined || !is_left_out(object)) engine(tandem_engine_look_into, address);
    }
    parts_.clear();
}

void Watch::found_part(EngineAddress address, EngineName variable) {
    parts_.emplace_back(address, Way{variable != 0 ? variable : way_.variable, way_.line});
}

void Watch::found_bytes(const Machine& machine, EngineAddress address, std::uint32_t size) {
    machine.raw()->fuel -= 1 + size / machine_bytes_for_a_unit_of_fuel;
    spans_.push_back({address, size, way_});
    before_ += machine.read(address, size);
}

std::optional<Watch::Way> Watch::find_change(const Machine& machine) const {
    std::string_view before = before_;
    for (const Span& span : spans_) {
        if (machine.read(span.address, span.size) != before.substr(0, span.size)) return span.way;
        before.remove_prefix(span.size);
    }
    return std::nullopt;
}

void Watch::guard_in(Image& image) const {
    for (const Span& span : spans_) image.guard(span.address, span.size);
}

}  // namespace tandem::script

std::uint32_t tandem_host_found_bytes(TandemMachine* machine, EngineAddress address, std::uint32_t size) {
    using namespace tandem::script;
    static_cast<Watch*>(machine->watch)->found_bytes(Machine(machine, machine->capacity), address, size);
    return 0;
}

std::uint32_t tandem_host_found_part(TandemMachine* machine, EngineAddress address, EngineName variable) {
    static_cast<tandem::script::Watch*>(machine->watch)->found_part(address, variable);
    return 0;
}
