#include "runtime/deploy/check.hpp"

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "base/protocol_11.hpp"
#include "base/protocol_12.hpp"
#include "protocol/parcel.hpp"
#include "runtime/deploy/deploy.hpp"
#include "runtime/deploy/versions.hpp"
#include "runtime/deploy/walk.hpp"
#include "runtime/execute/watches.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

// Such a message needs no handler, and has the same fields in every module.
bool is_returned(ByteView message) {
    return envelope_in(message, Envelope::Kind::returned).has_value();
}

void for_each_message_on_its_way(ShardState& shard, const auto& visit) {
    const auto visit_letters = [&](ByteView letters) {
        const auto visit_broadcast = [&](const letter::Broadcast& broadcast) {
            visit(letter::Message{broadcast.prefix, broadcast.from, broadcast.message});
        };
        wire::for_each_frame<letter::Any>(
            letters, wire::Overloaded{visit_broadcast, [&](const letter::Message& message) { visit(message); },
                                      [](const auto&) {}});
    };
    Buffer sends;
    shard.outbox.append_unconfirmed(sends);
    for_each_send(sends.view(), [&](const output::Send& send) { visit_letters(Parcel::open(send.payload).letters); });
    visit_letters(shard.local_letters.view());
    if (shard.broadcasts) {
        for (const Broadcasts::Pending& broadcast : shard.broadcasts->pending)
            visit(letter::Message{broadcast.prefix, broadcast.from, broadcast.message});
    }
    const auto visit_unsent = [&](const Process* author) {
        if (author == nullptr || !author->ties) return;
        author->ties->unsent.for_each([&](const Unsent& unsent) { visit_letters(unsent.frame); });
    };
    for (const std::string& name : shard.awaiting_tick) visit_unsent(shard.processes.find_to_read(name));
}

// Keeps the first problem, and tries nothing after it.
class Trial {
public:
    Trial(Turn& turn, const Program& program, const AllowedLoss& loss) : turn_(turn), program_(program), loss_(loss) {}

    // Returns the work that it did.
    std::int64_t process(const Process& process, RehearsalSlice* slice) {
        work_ = 0;
        if (!problem && process.instance && !is_sure_to_convert(process)) {
            Instance converted;
            problem = convert_state(turn_, process, program_, loss_, converted, slice);
            work_ += work::of_converting(program_.weigh_state(process.name(), process.audited_size));
            if (slice != nullptr) work_ += slice->work;
            if (slice != nullptr && slice->is_unfinished) return work_;
        }
        if (!problem && process.output) problem = check_output(process);
        if (!process.timers.empty()) {
            process.timers.for_each([&](ByteView waiting) { message("a timer of", process.name(), waiting); });
        }
        if (!process.ties) return work_;
        process.ties->mail.for_each([&](const Event& mail) {
            if (!mail.is_note()) message("the mail of", process.name(), mail.message);
        });
        if (!process.ties->watching.empty()) message("a watch of", process.name(), exited_message({}));
        return work_;
    }

    void message(std::string_view place, std::string_view receiver, ByteView kept) {
        if (problem || is_returned(kept)) return;
        work_ += work::look + std::ssize(kept);
        const ByteView message = opened(kept);
        const ProcessType* const type = program_.type_of(receiver);
        if (type == nullptr) {
            problem = fmt::format("a message waits for {}, and the module does not have its type", receiver);
            return;
        }
        std::string accepted(message);
        schema::Problem cause;
        if (type->find_accepted(message) == nullptr) {
            cause = convert_message(turn_, *type, message, loss_);
            accepted = turn_.workspace.converted.view();
            if (!cause && would_be_misread(*type, receiver, message, accepted)) {
                problem = explain_misreading(place, receiver, message);
                return;
            }
        }
        if (!cause) cause = check_handler(*type, receiver, kept, accepted);
        if (!cause) cause = check_decoding(*type, receiver, message, accepted);
        if (!cause || may_lose_message(turn_, message, loss_)) return;
        problem = fmt::format("the module cannot take {} {}: {}. --drop {} would discard all such messages", place,
                              receiver, *cause, name_of(message));
    }

    schema::Problem problem;

private:
    // The types cannot show that the constructor works, nor that a large state still fits in memory. So the first state
    // of each type is tried all the same, and so is each large one.
    bool is_sure_to_convert(const Process& process) {
        constexpr std::size_t most_bytes = 64 * limits::kib;
        const ProcessType& type = process.instance.type();
        return process.audited_size <= most_bytes && program_.reads_every_state_of(type) &&
               !tried_types_.insert(&type).second;
    }

    std::string name_of(ByteView message) {
        return name_of_message(turn_.shard, turn_.workspace.programs, schema::fingerprint_in(message));
    }

    const Program& source_of(ByteView message) {
        return *program_knowing(turn_.shard, turn_.workspace.programs, schema::fingerprint_in(message));
    }

    schema::Problem check_output(const Process& process) {
        const ProcessType* const running = turn_.shard.type_of(process.name());
        if (running == nullptr || !process.output->log.has_records_since({})) return std::nullopt;
        const ProcessType* const type = program_.type_of(process.name());
        const Retention kept = type == nullptr ? Retention{} : type->retention;
        if (kept.age >= running->retention.age && kept.records >= running->retention.records) return std::nullopt;
        const std::string drop = running->name + ".output";
        if (schema::is_dropped(loss_.drops, drop)) return std::nullopt;
        return fmt::format(
            "{} has records, and the module keeps less of its output. Keep as much, or allow the loss "
            "with --drop {}",
            process.name(), drop);
    }

    // A module need not mend what would park its process under the running one as well.
    const ProcessType::Accepted* as_running(std::string_view receiver, ByteView message) {
        const ProcessType* const running = turn_.shard.type_of(receiver);
        if (running == nullptr || may_lose_message(turn_, message, turn_.shard.losses.running)) return nullptr;
        return running->find_accepted(message);
    }

    schema::Problem check_handler(const ProcessType& type, std::string_view receiver, ByteView kept, ByteView message) {
        const ProcessType::Accepted& accepted = *type.find_accepted(message);
        const bool is_timeout = envelope_in(kept, Envelope::Kind::timeout).has_value();
        // A plain handler of the purpose cannot end the ask either.
        const bool ends_ask = is_timeout && turn_.shard.protocol >= since::checked_open_asks;
        if ((!accepted.is_only_for_asks && !ends_ask) || envelope_in(kept, Envelope::Kind::reply)) return std::nullopt;
        if (is_timeout) {
            if (type.is_purpose(accepted)) return std::nullopt;
            return fmt::format("it has no handler for the timeout of {}", accepted.name);
        }
        const ProcessType::Accepted* const running = as_running(receiver, opened(kept));
        if (running != nullptr && running->is_only_for_asks) return std::nullopt;
        return fmt::format("it takes {} only as part of an ask", accepted.name);
    }

    schema::Problem check_decoding(const ProcessType& type, std::string_view receiver, ByteView sent,
                                   ByteView accepted) {
        const schema::Conversion rules = rules_for_deploys(loss_.drops);
        schema::Problem cause = check_decodable(turn_, type, accepted, rules);
        const bool fails_already = cause && as_running(receiver, sent) != nullptr &&
                                   check_decodable(turn_, *turn_.shard.type_of(receiver), sent, rules) == cause;
        return fails_already ? std::nullopt : cause;
    }

    // An old message is converted in one step, and so passes by a hook that is meant for the running module's struct,
    // or that only the running module has. Numbers from 0.4.0 are right only for the running module, too. Such a
    // message must come out as it would by way of that module.
    bool would_be_misread(const ProcessType& type, std::string_view receiver, ByteView message, ByteView direct) {
        const ProcessType* const running = turn_.shard.type_of(receiver);
        if (running == nullptr) return false;
        const bool is_numbered = source_of(message).schema().is_of_0_4() && !running->program->schema().enums().empty();
        if (!is_numbered && (running->find_accepted(message) != nullptr || has_hook(turn_, type, message) ||
                             has_run_since(last_to_accept(receiver, message))))
            return false;
        if (convert_to_deliver(turn_, *running, message)) return false;
        const std::string by_running(turn_.workspace.converted.view());
        if (!is_numbered && !has_hook(turn_, *running, message) && !has_hook(turn_, type, by_running)) return false;
        if (type.find_accepted(by_running) != nullptr) return by_running != direct;
        return !convert_message(turn_, type, by_running, loss_) && turn_.workspace.converted.view() != direct;
    }

    ModuleHash last_to_accept(std::string_view receiver, ByteView message) {
        for (const ModuleHash hash : turn_.shard.ran | std::views::reverse) {
            const ProcessType* const type = turn_.workspace.programs.described(hash).type_of(receiver);
            if (type != nullptr && type->find_accepted(message) != nullptr) return hash;
        }
        return source_of(message).hash();
    }

    // A rollback goes back to the way in which the module read the message before.
    [[nodiscard]] bool has_run_since(ModuleHash source) const {
        const std::vector<ModuleHash>& ran = turn_.shard.ran;
        return std::find(std::ranges::find(ran, source), ran.end(), program_.hash()) != ran.end();
    }

    std::string explain_misreading(std::string_view place, std::string_view receiver, ByteView message) {
        if (source_of(message).schema().is_of_0_4()) {
            return fmt::format(
                "{} {} is from a module built with Tandem 0.4.0, which knew enumerators only by number, "
                "and would change its meaning. Deploy again once it has been delivered",
                place, receiver);
        }
        return fmt::format(
            "{} {} is a {} of the module {:016x}, and would pass by an upgrade hook. Give the new module a hook "
            "from that struct too, or deploy again once no such message waits",
            place, receiver, name_of(message), static_cast<std::uint64_t>(last_to_accept(receiver, message)));
    }

    Turn& turn_;
    const Program& program_;
    const AllowedLoss& loss_;
    std::set<const ProcessType*> tried_types_;
    std::int64_t work_ = 0;
};

// A consumer knows its records by their names, and would get no more of one that is renamed.
std::optional<std::string> record_lost_to(const ConsumerSpec& spec, const Program& running, const Program& next,
                                          schema::Drops drops) {
    const auto has = [](const Program& one, const std::string& type) {
        return std::ranges::count(one.schema().messages(), type, &schema::Message::name) != 0;
    };
    if (spec.is_transient) return std::nullopt;
    for (const std::string& type : spec.types) {
        if (has(running, type) && !has(next, type) && !schema::is_dropped(drops, fmt::format("{}.{}", spec.name, type)))
            return type;
    }
    return std::nullopt;
}

schema::Problem check_consumers(const ShardState& shard, const Program& program, schema::Drops drops) {
    if (!shard.consumers) return std::nullopt;
    for (const auto& [name, consumer] : shard.consumers->by_name) {
        if (consumer.is_hidden()) continue;
        if (const std::optional<std::string> type = record_lost_to(consumer.spec, *shard.program, program, drops)) {
            return fmt::format(
                "the consumer {0} keeps {1}, and the module has no message of that name. Keep the name, or "
                "allow the loss with --drop {0}.{1}",
                name, *type);
        }
    }
    return std::nullopt;
}

}  // namespace

schema::Problem try_module(Turn& turn, const request::Check& check,
                           const std::function<void(const TryProcess&)>& walk) {
    ShardState& shard = turn.shard;
    const Program& program = turn.workspace.programs.get(check.module);
    const schema::Schema& running = shard.program->schema();
    if (auto problem = schema::check_upgrade(running, program.schema(), check.drops)) return problem;
    if (auto problem = schema::check_sendable_messages(running, program.schema(), check.drops)) return problem;
    if (auto problem = check_consumers(shard, program, check.drops)) return problem;

    const AllowedLoss loss{.drops = check.drops};
    if (auto problem = check_tables(turn, program, loss)) return problem;
    if (auto problem = try_processes(turn, check, walk)) return problem;
    Trial trial(turn, program, loss);
    for_each_message_on_its_way(
        shard, [&](const letter::Message& letter) { trial.message("a message to", letter.to, letter.message); });
    return trial.problem;
}

schema::Problem try_processes(Turn& turn, const request::Check& check,
                              const std::function<void(const TryProcess&)>& walk) {
    const AllowedLoss loss{.drops = check.drops};
    Trial trial(turn, turn.workspace.programs.get(check.module), loss);
    walk([&](const Process& process, RehearsalSlice* slice) { return trial.process(process, slice); });
    return trial.problem;
}

bool has_settled(ShardState& shard) {
    // A held shard delivers nothing, and the trial covers its unsent letters.
    if (shard.hold) return true;
    bool settled = !is_changing_a_table(shard);
    for_each_message_on_its_way(shard, [&](const letter::Message& letter) {
        const ProcessType* const type = shard.type_of(letter.to);
        if (is_returned(letter.message)) return;
        settled = settled && type != nullptr && type->find_accepted(opened(letter.message)) != nullptr;
    });
    return settled;
}

bool may_wait_through_deploys(Turn& turn, const request::Input& input) {
    if (turn.shard.protocol < since::inputs_before_deploys) return true;
    const AllowedLoss none;
    return std::ranges::all_of(turn.shard.coming_deploys, [&](const ComingDeploy& coming) {
        Trial trial(turn, turn.workspace.programs.get(coming.module), none);
        trial.message("the mail of", input.process, input.message);
        return !trial.problem;
    });
}

schema::Problem check_new_consumer(Turn& turn, const ConsumerSpec& spec) {
    const ShardState& shard = turn.shard;
    if (shard.consumers && shard.consumers->by_name.contains(spec.name)) return std::nullopt;
    for (const ComingDeploy& coming : shard.coming_deploys) {
        const Program& next = turn.workspace.programs.get(coming.module);
        if (const std::optional<std::string> type = record_lost_to(spec, *shard.program, next, coming.drops))
            return fmt::format("a module is being deployed that has no message named {}", *type);
    }
    return std::nullopt;
}

}  // namespace tandem::runtime
