#include "runtime/consume/prompts.hpp"

#include "runtime/limits.hpp"
#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {
namespace {

// Otherwise a reader that keeps resuming and never acknowledges would undo the quota.
constexpr std::uint32_t most_prompts_given = 8;
constexpr std::size_t most_parts_prompted = 2048;

bool has_record_after(const Backlog& backlog, Range part, StreamPosition after) {
    bool is_found = false;
    for (std::optional<StreamPosition> from = after; from && !is_found;) {
        Buffer page;
        from = backlog.read(*from, 64 * limits::kib, page);
        for_each_kept(page.view(), [&](const KeptRecord& record, ByteView /*bytes*/) {
            is_found |= part.contains(point_of(record.process));
        });
    }
    return is_found;
}

bool awaits_record_of(const Prompt& prompt, const Consumer& consumer, std::string_view process) {
    return prompt.awaits_record && prompt.consumer == consumer.spec.name &&
           Range{prompt.from, prompt.to}.contains(point_of(process));
}

auto find_prompt(std::vector<Prompt>& prompts, const Consumer& consumer, Range part) {
    return std::ranges::find_if(prompts, [&](const Prompt& each) {
        return each.consumer == consumer.spec.name && each.from == part.from && each.to == part.to;
    });
}

bool begins_with_record_of(const Backlog& backlog, Range part) {
    Buffer page;
    backlog.read({}, 1, page);
    return !page.empty() && part.contains(wire::Reader(page.view()).get<KeptRecord>().position().point);
}

}  // namespace

bool prompt_if_past_backlog(ShardState& shard, const Consumer& consumer, Range part, StreamPosition after) {
    if (has_record_after(consumer.backlog, part, after)) return false;
    std::vector<Prompt>& prompts = shard.prompts;
    auto prompt = find_prompt(prompts, consumer, part);
    if (prompt == prompts.end()) {
        if (prompts.size() >= most_parts_prompted) return false;
        prompt = prompts.insert(prompt, {consumer.spec.name, part.from, part.to});
    }
    if (prompt->awaits_record || prompt->given >= most_prompts_given) return false;
    ++prompt->given;
    prompt->awaits_record = true;
    return true;
}

void make_room_beside(ShardState& shard, const Consumer& consumer, Range part, std::uint64_t share) {
    std::vector<Prompt>& prompts = shard.prompts;
    const auto prompt = find_prompt(prompts, consumer, part);
    if (prompt == prompts.end() || !prompt->awaits_record || prompt->room_bytes != 0) return;
    if (begins_with_record_of(consumer.backlog, part)) prompt->room_bytes = consumer.backlog.bytes() + share / 2;
}

std::uint64_t room_for_backlog(const ShardState& shard, const Consumer& consumer, std::uint64_t share) {
    std::uint64_t room = share;
    for (const Prompt& prompt : shard.prompts) {
        if (prompt.awaits_record && prompt.consumer == consumer.spec.name) room = std::max(room, prompt.room_bytes);
    }
    return std::min(room, 2 * share);
}

bool is_record_awaited(const ShardState& shard, const Consumer& consumer, std::string_view process) {
    return std::ranges::any_of(shard.prompts,
                               [&](const Prompt& prompt) { return awaits_record_of(prompt, consumer, process); });
}

void note_record_for_prompts(ShardState& shard, const Consumer& consumer, std::string_view process) {
    for (Prompt& prompt : shard.prompts) {
        if (awaits_record_of(prompt, consumer, process)) prompt.awaits_record = false;
    }
}

void forget_prompts(ShardState& shard, const Consumer& consumer) {
    std::erase_if(shard.prompts, [&](const Prompt& prompt) { return prompt.consumer == consumer.spec.name; });
}

}  // namespace tandem::runtime
