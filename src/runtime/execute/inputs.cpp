#include "runtime/execute/inputs.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/deploy/versions.hpp"
#include "runtime/execute/delivery.hpp"

namespace tandem::runtime {
namespace {

// Answers a repeat or a gap. True if the input is the one that is due.
bool is_next(Turn& turn, Subscriber client, const request::Input& input, const Process* process) {
    if (input.seq == 0) {
        const std::string* const reply = turn.shard.keys.find(input.process, input.producer);
        if (reply != nullptr) turn.answer(client, answer::Duplicate{*reply});
        return reply == nullptr;
    }
    const Producers::Latest latest =
        process == nullptr ? Producers::Latest{} : process->producers.latest(input.producer);
    if (input.seq == latest.seq + 1) return true;
    if (input.seq > latest.seq) {
        turn.answer(client, answer::Gap{latest.seq + 1});
    } else {
        turn.answer(client, answer::Duplicate{input.seq == latest.seq ? latest.reply : ByteView{}});
    }
    return false;
}

// The gateway has seen a deploy go ahead before this shard has. Converting the input back would lose its new fields.
bool must_await_switch(const ShardState& shard, const request::Input& input) {
    if (shard.prepared == nullptr || std::ranges::count(shard.ran, shard.prepared->hash()) != 0) return false;
    const auto accepted_by = [&](const ProcessType* type) {
        return type != nullptr && type->find_accepted(input.message) != nullptr;
    };
    return !accepted_by(shard.type_of(input.process)) && accepted_by(shard.prepared->type_of(input.process));
}

schema::Problem check_input(Turn& turn, const request::Input& input) {
    if (schema::Problem problem = check_name(turn, input.process)) return problem;
    const ProcessType* const type = turn.shard.type_of(input.process);
    if (type == nullptr) return explain_bad_name(turn.shard.program, input.process);
    if (input.message.size() > limits::message_bytes) return "the message is over the limit of 1 MiB";
    if (type->find_accepted(input.message) == nullptr) return convert_message(turn, *type, input.message);
    return schema::validate_input(type->program->schema(), *type->description, input.message);
}

// Whether the handler would see the input at once. Its own decoding is then the only check needed.
bool is_ready_for(const Process* process, ByteView message) {
    return process != nullptr && process->instance && !process->is_behind() &&
           message.size() <= limits::message_bytes && process->instance.type().find_accepted(message) != nullptr;
}

void use_up_number(Turn& turn, Subscriber client, const request::Input& blank) {
    if (const schema::Problem problem = check_name(turn, blank.process))
        return turn.answer(client, answer::Refused{*problem});
    turn.shard.processes.find_or_add(blank.process).producers.record(blank.producer, blank.seq, {});
    turn.answer(client, answer::Saved{});
}

}  // namespace

void take_input(Turn& turn, Subscriber client, const request::Input& input) {
    ShardState& shard = turn.shard;
    Process* process = shard.processes.find(input.process);
    if (!is_next(turn, client, input, process)) return;
    if (input.message.empty() && input.seq != 0) return use_up_number(turn, client, input);
    if ((process != nullptr && process->pressed) || must_await_switch(shard, input)) {
        return turn.answer(client, answer::Busy{});
    }
    if (!is_ready_for(process, input.message)) {
        if (const schema::Problem problem = check_input(turn, input)) {
            return turn.answer(client, answer::Refused{*problem});
        }
        process = &shard.processes.find_or_add(input.process);
    }

    turn.workspace.reply.clear();
    if (!deliver(turn, *process, {Cause::input, {}, input.message, input.producer, input.seq})) {
        return turn.answer(client, answer::Refused{check_input(turn, input).value_or("the message is malformed")});
    }
    const ByteView reply = turn.workspace.reply.view();
    if (input.seq == 0) {
        shard.keys.add(input.process, input.producer, reply, shard.now);
    } else {
        process->producers.record(input.producer, input.seq, reply);
    }
    turn.answer(client, answer::Saved{reply});
    shard.processes.tidy(*process);
}

schema::Problem check_name(const Turn& turn, std::string_view name) {
    constexpr std::size_t longest_name = limits::kib;
    if (name.size() > longest_name || !is_process_name(name)) return explain_bad_name(nullptr, {});
    if (turn.shard_of(name) != turn.shard.id) return fmt::format("{} is not on shard {}", name, turn.shard.id);
    return std::nullopt;
}

}  // namespace tandem::runtime
