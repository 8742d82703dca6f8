#include "script/errors.hpp"

#include <charconv>

namespace tandem::script {
namespace {

constexpr std::size_t most_lines = 5;

// The lines of the calls that led to an error, from the innermost.
class Trace {
public:
    explicit Trace(const Program& program) : program_(program) {}

    void add(std::uint32_t line, std::uint32_t column) {
        const Origin* const origin = program_.origin_at(line, column);
        if (origin == nullptr || origin->source_line == 0 || lines_.size() == most_lines) return;
        std::string place = program_.plan.files[origin->file].name + ":" + std::to_string(origin->source_line);
        if (lines_.empty() || lines_.back() != place) lines_.push_back(std::move(place));
    }

    // Each of its lines is like "at onReading (bundle:12:5)".
    void add_stack(std::string_view stack) {
        constexpr std::string_view mark = "bundle:";
        const char* const end = stack.data() + stack.size();
        for (std::size_t at = stack.find(mark); at != std::string_view::npos; at = stack.find(mark, at + 1)) {
            std::uint32_t line = 0;
            std::uint32_t column = 0;
            const char* const colon = std::from_chars(stack.data() + at + mark.size(), end, line).ptr;
            if (colon != end) std::from_chars(colon + 1, end, column);
            add(line, column);
        }
    }

    [[nodiscard]] std::string after(std::string text, std::string_view place) const {
        if (lines_.empty()) return text.append(", in ").append(place);
        for (const std::string& line : lines_) text += (&line == lines_.data() ? ", at " : ", from ") + line;
        return text;
    }

private:
    const Program& program_;
    std::vector<std::string> lines_;
};

bool is_write_to_frozen_object(std::string_view text) {
    return text.starts_with("TypeError") && (text.ends_with("is read-only") || text.ends_with("is not extensible") ||
                                             text.ends_with("could not delete property"));
}

}  // namespace

std::string explain_exception(const Program& program, const Engine& engine, std::string_view place) {
    const Value exception = engine(tandem_engine_take_exception);
    Trace trace(program);
    std::string text = "a value that cannot be shown was thrown";
    try {
        text = engine.text_of(exception);
        if (engine.kind_of(exception) == engine_object) trace.add_stack(engine.text_of(engine.get(exception, "stack")));
    } catch (const Thrown&) {
        // Its `toString` threw in turn.
    }
    if (!is_write_to_frozen_object(text)) return trace.after(text, place);
    return trace.after(text, place) +
           ". Only a process's declared fields last to the next event, so the module's variables and tables are frozen";
}

std::string name_of(const Engine& engine, EngineName variable) {
    return engine.text_of(engine(tandem_engine_string_of_name, variable));
}

std::string explain_change(const Program& program, const Engine& engine, Watch::Way way, std::string_view place) {
    const File* const file = program.file_at(way.line);
    const bool is_of_package = file != nullptr && !file->package.empty();
    std::string text = way.variable == 0 ? "a class, or one of the language's own objects,"
                                         : "what the module's variable " + name_of(engine, way.variable) + " holds";
    text.append(" was changed in ").append(place).append(", and would be forgotten. ");
    if (file != nullptr) text += "See " + file->name + ". ";
    return text + "Keep it in a field of the process. If it is only a cache, say so with " +
           (is_of_package ? "scratchPackage(\"" + file->package + "\")" : "scratch(...)");
}

std::string explain_trap(const Program& program, const Engine& engine, const Trap& trap, std::string_view place) {
    constexpr std::uint32_t most_calls = 50;
    Trace trace(program);
    // The calls' frames lie on the engine's stack, which this must not write over.
    Machine& machine = engine.machine();
    machine.refuel(program.image);
    machine.raw()->stack_pointer = engine(tandem_engine_spare_stack);
    try {
        for (std::uint32_t level = 0; level < most_calls; ++level) {
            const std::uint64_t position = engine(tandem_engine_position_of_call, level);
            if (position != 0) trace.add(position >> 32U, static_cast<std::uint32_t>(position));
        }
    } catch (const Trap&) {
        // The trap came while a frame was half made.
    }
    return trace.after(trap.what(), place);
}

}  // namespace tandem::script
