// Notices any change to a value, or to anything that a script can reach from it. Only a process's fields last, so this
// is how every other change becomes an error: to the module's variables, to a handler's from inside `ctx.state`, to a
// table, or to a copy. The engine says which bytes give each part of its heap its meaning (engine/contents.h).
#pragma once

#include <optional>

#include "script/engine.hpp"

namespace tandem::script {

class Watch {
public:
    // How the walk came to some bytes.
    struct Way {
        EngineName variable = 0;  // The last that it passed, if any.
        std::uint32_t line = 0;   // In the bundle: that of the last function, or class of an object, that it passed.
    };
    // Whether to leave out a function, or an object of a class, that begins at this line of the bundle.
    using Exemption = std::function<bool(std::uint32_t line)>;

    // Remembers all that the value leads to, but for what is marked as scratch. Before there is an image, that includes
    // the language's own objects. Afterwards it leaves out the image, which has a Watch of its own.
    void add(const Engine& engine, Value root, const Exemption& is_exempt = {});
    // Likewise, but it does not look into an object for which `is_left_out` holds.
    void add_except(const Engine& engine, Value root, const std::function<bool(Value object)>& is_left_out);

    [[nodiscard]] std::optional<Way> find_change(const Machine& machine) const;
    // Lets Machine::has_changed look at these bytes.
    void guard_in(Image& image) const;

    // For the engine, during `add`.
    void found_bytes(const Machine& machine, EngineAddress address, std::uint32_t size);
    void found_part(EngineAddress address, EngineName variable);

private:
    struct Span {
        EngineAddress address = 0;
        std::uint32_t size = 0;
        Way way;
    };

    std::vector<Span> spans_;
    std::string before_;  // The bytes of one span after another.
    std::vector<std::pair<EngineAddress, Way>> parts_;
    Way way_;  // To the part that the engine is looking into.
};

}  // namespace tandem::script
