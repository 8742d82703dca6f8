#include "protocol/entry.hpp"

namespace tandem {

std::optional<event::Park> park_in(const Entry& entry) {
    if (!entry.events.starts_with(static_cast<char>(wire::tag_of<event::Any, event::Park>))) return std::nullopt;
    return wire::decode<event::Park>(entry.events.substr(1));
}

}  // namespace tandem
