#include "runtime/deploy/check.hpp"

#include <fmt/format.h>

#include "protocol/parcel.hpp"
#include "runtime/deploy/deploy.hpp"
#include "runtime/deploy/versions.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

// Such a message needs no handler, and has the same fields in every module.
bool is_returned(ByteView message) {
    return envelope_in(message, Envelope::Kind::returned).has_value();
}

void for_each_message_on_its_way(const ShardState& shard, const auto& visit) {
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
    visit_letters(shard.local.letters.view());
    if (shard.broadcasts) {
        for (const Broadcasts::Pending& broadcast : shard.broadcasts->pending)
            visit(letter::Message{broadcast.prefix, broadcast.from, broadcast.message});
    }
    for (std::size_t place = 0; place < shard.processes.size(); ++place) {
        const Process* const author = shard.processes.awake_at(place);
        if (author == nullptr || !author->ties) continue;
        author->ties->unsent.for_each([&](const Unsent& unsent) { visit_letters(unsent.frame); });
    }
}

// Keeps the first problem, and tries nothing after it.
class Trial {
public:
    Trial(Turn& turn, const Program& program, const AllowedLoss& loss) : turn_(turn), program_(program), loss_(loss) {}

    void process(const Process& process) {
        if (!problem && process.instance) {
            Instance converted;
            problem = convert_state(turn_, process, program_, loss_, converted);
        }
        if (process.timers) {
            process.timers->for_each([&](ByteView waiting) { message("a timer of", process.name, waiting); });
        }
        if (process.ties) {
            process.ties->mail.for_each([&](const Event& mail) { message("the mail of", process.name, mail.message); });
        }
    }

    void message(std::string_view place, std::string_view receiver, ByteView kept) {
        if (problem || is_returned(kept)) return;
        const ByteView message = opened(kept);
        const ProcessType* const type = program_.type_of(receiver);
        if (type == nullptr) {
            problem = fmt::format("a message waits for {}, and the module does not have its type", receiver);
        } else if (type->find_accepted(message) == nullptr) {
            const schema::Problem cause = convert_message(turn_, *type, message, loss_);
            if (!cause && would_be_misread(*type, receiver, message)) {
                problem = fmt::format(
                    "{} {} is from a module built with Tandem 0.4.0, which knew enumerators only by number, "
                    "and would change its meaning. Deploy again once it has been delivered",
                    place, receiver);
            }
            if (!cause || may_lose_message(turn_, message, loss_)) return;
            problem = fmt::format(
                "the module cannot take {} {}: {}. --drop {} would discard all such messages", place, receiver, *cause,
                name_of_message(turn_.shard, turn_.workspace.programs, schema::fingerprint_in(message)));
        }
    }

    schema::Problem problem;

private:
    // Such a message's numbers are right for the running module, so it must convert as it would by way of that.
    bool would_be_misread(const ProcessType& type, std::string_view receiver, ByteView message) {
        const Program& source =
            *program_knowing(turn_.shard, turn_.workspace.programs, schema::fingerprint_in(message));
        const ProcessType* const running = turn_.shard.type_of(receiver);
        if (!source.schema().is_of_0_4() || running == nullptr || running->program->schema().enums().empty())
            return false;
        const std::string direct(turn_.workspace.converted.view());
        if (convert_message(turn_, *running, message, turn_.shard.losses.running)) return false;
        const std::string as_running(turn_.workspace.converted.view());
        if (type.find_accepted(as_running) != nullptr) return false;
        return !convert_message(turn_, type, as_running, loss_) && turn_.workspace.converted.view() != direct;
    }

    Turn& turn_;
    const Program& program_;
    const AllowedLoss& loss_;
};

}  // namespace

bool has_settled(const ShardState& shard) {
    bool settled = !is_changing_a_table(shard);
    for_each_message_on_its_way(shard, [&](const letter::Message& letter) {
        const ProcessType* const type = shard.type_of(letter.to);
        if (is_returned(letter.message)) return;
        settled = settled && type != nullptr && type->find_accepted(opened(letter.message)) != nullptr;
    });
    return settled;
}

schema::Problem check_deploy(Turn& turn, const request::Check& check) {
    const ShardState& shard = turn.shard;
    if (shard.program == nullptr || shard.program->hash() == check.module) return std::nullopt;
    const Program& program = turn.workspace.programs.get(check.module);
    const schema::Schema& running = shard.program->schema();
    if (auto problem = schema::check_upgrade(running, program.schema(), check.drops)) return problem;
    if (auto problem = schema::check_sendable_messages(running, program.schema(), check.drops)) return problem;

    const AllowedLoss loss{.drops = check.drops};
    if (auto problem = check_tables(turn, program, loss)) return problem;
    Trial trial(turn, program, loss);
    shard.processes.peek_at_each([&](const Process& process) { trial.process(process); });
    for_each_message_on_its_way(
        shard, [&](const letter::Message& letter) { trial.message("a message to", letter.to, letter.message); });
    return trial.problem;
}

}  // namespace tandem::runtime
