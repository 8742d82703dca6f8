#include <algorithm>

#include "module/schema/comparison.hpp"
#include "module/schema/conversions.hpp"
#include "module/schema/evolution.hpp"
#include "module/schema/numbered_members.hpp"
#include "module/schema/pairing.hpp"
#include "module/schema/shared_objects.hpp"

namespace tandem::schema {
namespace {

using Effect = Difference::Effect;

Lines unreadable_among(const std::vector<Difference>& found) {
    Lines obstacles;
    for (const Difference& difference : found) {
        if (difference.effect == Effect::unreadable) obstacles.push_back(difference.text);
    }
    return obstacles;
}

// A hook that was written for a renamed field, but does not fit the running state, would let that field be dropped.
void find_missed_hooks(const Type& running, const Schema& next, const Process& process, Drops drops, Lines& obstacles) {
    for (const TypeId hook : process.upgrades_from) {
        for (const auto& field : running.parts) {
            if (find_field(next.type(process.state), field.name) != nullptr) continue;
            if (find_field(next.type(hook), field.name) == nullptr || is_dropped(drops, running, field.name)) continue;
            obstacles.push_back(fmt::format("{}.{} would be dropped, because {} differs from the running state ({})",
                                            running.name, field.name, next.type(hook).name, names_in(running.parts)));
        }
    }
}

// A hook whose struct names the module's own enum would be passed by in silence, if that enum has changed as well.
void find_hooks_missed_by_enums(const Schema& running, const Process& earlier, const Schema& next,
                                const Process& process, Lines& obstacles) {
    for (const TypeId hook : process.upgrades_from) {
        if (!differ_in_enumerators_only(running, earlier.state, next, hook)) continue;
        obstacles.push_back(
            fmt::format("the hook would not run, because an enum in {} has other enumerators than in "
                        "the running state",
                        next.type(hook).name));
    }
}

void check_state(const Schema& running, const Process& earlier, const Schema& next, const Process& process, Drops drops,
                 Lines& lines) {
    if (find_upgrade_hook(running, earlier.state, next, process)) return;
    Lines obstacles = unreadable_among(differences(running, earlier.state, next, process.state, drops));
    find_hooks_missed_by_enums(running, earlier, next, process, obstacles);
    find_missed_hooks(running.type(earlier.state), next, process, drops, obstacles);
    if (obstacles.empty()) return;
    lines.push_back(
        fmt::format("\"{}\" cannot read the running state: {}. Copy the running struct exactly, and name it in "
                    "upgrade_from<>()",
                    process.name, fmt::join(obstacles, "; ")));
}

// Such a message would be taken as it is, and never converted.
void check_fingerprints(const Schema& running, const Schema& next, Lines& lines) {
    for (const Message& earlier : running.messages()) {
        const Message* later = next.find_message(earlier.fingerprint);
        if (later == nullptr || (later->name == earlier.name && identical(running, earlier.type, next, later->type))) {
            continue;
        }
        // A fingerprint covers neither a time's clock nor an enum whose enumerators were not found.
        const Lines retyped = unreadable_among(differences(running, earlier.type, next, later->type, {}));
        if (later->name == earlier.name && !retyped.empty()) {
            lines.push_back(fmt::format("{}, and an old {} could not be told from a new one. Rename that field",
                                        retyped.front(), earlier.name));
            continue;
        }
        lines.push_back(
            fmt::format("{} happens to share a fingerprint with the running module's {}. Reorder its fields",
                        later->name, earlier.name));
    }
}

// False if the module does not tell. One without remarks only lists such a message among the internal ones.
bool has_plain_handler(const Schema& schema, const Process& process, const Message& message) {
    return schema.has_remarks() ? !schema.is_only_for_asks(process, message)
                                : !check_not_internal(schema, process, message);
}

void list_differences(const std::vector<Difference>& found, Lines& lines) {
    for (const Difference& difference : found) {
        if (difference.text.find(fmt::format(".{}", notes_field)) == std::string::npos)
            add_once(lines, difference.text);
    }
}

void list_message_changes(const Schema& running, const Process& earlier, const Schema& next, const Process& process,
                          Lines& lines) {
    for (const Message& sent : earlier.accepts) {
        if (find_message_hook(running, sent, next, process)) {
            add_once(lines, fmt::format("{} goes through its upgrade hook", sent.name));
        } else if (const Message* later = find_accepted(process, sent.name)) {
            list_differences(differences(running, sent.type, next, later->type, {}), lines);
        } else {
            lines.push_back(fmt::format("\"{}\" no longer accepts {}", process.name, sent.name));
        }
    }
    for (const Message& message : process.accepts) {
        if (find_accepted(earlier, message.name) != nullptr) continue;
        lines.push_back(fmt::format("\"{}\" now accepts {}", process.name, message.name));
    }
}

}  // namespace

std::optional<std::size_t> find_upgrade_hook(const Schema& from, TypeId state, const Schema& to,
                                             const Process& process) {
    for (std::size_t place = 0; place < process.upgrades_from.size(); ++place) {
        if (identical(from, state, to, process.upgrades_from[place])) return place;
    }
    return std::nullopt;
}

std::optional<std::size_t> find_message_hook(const Schema& from, const Message& sent, const Schema& to,
                                             const Process& receiver) {
    if (find_accepted(receiver, sent.fingerprint) != nullptr) return std::nullopt;
    for (std::size_t place = 0; place < to.message_hooks().size(); ++place) {
        const auto& [earlier, later] = to.message_hooks()[place];
        // A hook that only renames a message is not for those that have the new name already.
        const bool is_named =
            sent.name == later.name ? !identical(to, earlier, to, later.type) : sent.name == to.type(earlier).name;
        const bool is_accepted = find_accepted(receiver, later.fingerprint) != nullptr;
        if (is_named && is_accepted && identical(from, sent.type, to, earlier)) return place;
    }
    return std::nullopt;
}

Problem check_rollback(const Schema& running, const Process& earlier, const Schema& next, const Process& process,
                       Drops drops) {
    if (find_upgrade_hook(running, earlier.state, next, process)) return std::nullopt;
    if (!find_upgrade_hook(next, process.state, running, earlier)) return std::nullopt;
    const Type& state = next.type(process.state);
    for (const auto& field : state.parts) {
        if (find_field(running.type(earlier.state), field.name) != nullptr) continue;
        if (is_dropped(drops, state, field.name)) continue;
        return fmt::format(
            "{0}.{1} would be reset, because the running version's upgrade hook replaced it. "
            "Give this module a hook for the way back, or allow the loss with --drop {0}.{1}",
            state.name, field.name);
    }
    // Nothing shows which fields a hook has given another meaning, so the operator must have named some loss.
    const auto names_a_loss_in = [&](const Type& type) {
        const auto is_named = [&](const auto& field) { return is_dropped(drops, type, field.name); };
        return is_dropped(drops, type.name) || std::ranges::any_of(type.parts, is_named);
    };
    if (names_a_loss_in(state) || names_a_loss_in(running.type(earlier.state))) return std::nullopt;
    return fmt::format(
        "the running version's upgrade hook may have changed what the fields of {0} mean. "
        "Give this module a hook for the way back, or keep their values as they are with --drop {0}",
        state.name);
}

Problem check_upgrade(const Schema& running, const Schema& next, Drops drops) {
    Lines lines;
    for_each_shared_type(running, next, [&](const Process& earlier, const Process& process) {
        check_state(running, earlier, next, process, drops, lines);
        const auto check_message = [&](const Message& sent, const Message* later) {
            if (later == nullptr) return;
            const Lines obstacles = unreadable_among(differences(running, sent.type, next, later->type, drops));
            if (obstacles.empty()) return;
            lines.push_back(
                fmt::format("\"{}\" cannot read messages that are on their way: {}. Give {} an "
                            "upgrade_from<>() hook",
                            process.name, fmt::join(obstacles, "; "), sent.name));
        };
        for_each_unhooked_message(running, earlier, next, process, drops, check_message);
    });
    check_fingerprints(running, next, lines);
    const Problem moved = check_numbered_members(running, next, drops);
    if (moved) lines.push_back(*moved);
    return problem_of(lines);
}

Problem check_sendable_messages(const Schema& running, const Schema& next, Drops drops) {
    Lines lines;
    const auto refuse = [&](std::string_view cause, const Message& sent, std::string_view drop) {
        add_once(lines, fmt::format("{}, and the running module may still send {} or set it as a timer. Carry it over "
                                    "with an upgrade_from<>() hook, or allow the loss with --drop {}",
                                    cause, sent.name, drop));
    };
    for_each_shared_type(running, next, [&](const Process& earlier, const Process& process) {
        const auto check_message = [&](const Message& sent, const Message* later) {
            if (!running.may_send(sent)) return;
            if (later == nullptr) {
                return refuse(fmt::format("\"{}\" no longer accepts {}", process.name, sent.name), sent, sent.name);
            }
            if (has_plain_handler(running, earlier, sent) && next.is_only_for_asks(process, *later)) {
                add_once(lines,
                         fmt::format("\"{0}\" now takes {1} only as part of an ask, and the running module may still "
                                     "send it or set it as a timer. Keep its plain handler, or allow the loss "
                                     "with --drop {1}",
                                     process.name, sent.name));
            }
            for (const Difference& difference : differences(running, sent.type, next, later->type, drops)) {
                if (difference.effect == Effect::loss) refuse(difference.text, sent, difference.field);
            }
        };
        for_each_unhooked_message(running, earlier, next, process, drops, check_message);
    });
    return problem_of(lines);
}

std::vector<std::string> list_changes(const Schema& running, const Schema& next) {
    Lines lines;
    const auto list_types_only_in = [&](const Schema& one, const Schema& other, std::string_view what) {
        for (const Process& process : one.processes()) {
            if (other.find_process(process.name) != nullptr) continue;
            lines.push_back(fmt::format("the process type \"{}\" is {}", process.name, what));
        }
    };
    list_types_only_in(next, running, "added");
    list_types_only_in(running, next, "removed");
    for_each_shared_type(running, next, [&](const Process& earlier, const Process& process) {
        if (find_upgrade_hook(running, earlier.state, next, process)) {
            lines.push_back(fmt::format("the state of \"{}\" goes through its upgrade hook", process.name));
        } else {
            list_differences(differences(running, earlier.state, next, process.state, {}), lines);
        }
        if (process.keep_output_seconds < earlier.keep_output_seconds ||
            next.kept_records(process) < running.kept_records(earlier)) {
            lines.push_back(fmt::format("\"{}\" keeps less of its output", process.name));
        }
        list_message_changes(running, earlier, next, process, lines);
    });
    return lines;
}

}  // namespace tandem::schema
