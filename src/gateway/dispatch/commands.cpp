#include "gateway/dispatch/commands.hpp"

#include "gateway/dispatch/fan_out.hpp"

namespace tandem::gateway {
namespace {

// Longer than a call waits, so that the shards which answer still get the command beside one that is silent.
constexpr Duration command_patience = CallLimits().patience * 3 / 2;

// It works in rounds, and a round ends when no call is left. A call's tag is its shard, and above that how many shards
// there were.
class Commander final : public Caller, public std::enable_shared_from_this<Commander> {
public:
    Commander(Calls& calls, Command command, OnShardsAnswer take, OnShardsDone done)
        : calls_(calls),
          command_(std::move(command)),
          encoded_(encode_request(command_.request)),
          take_(std::move(take)),
          done_(std::move(done)) {
        // The caller's views do not last.
        wire::for_each_frame<request::Any>(encoded_, [&](const auto& frame) { command_.request = frame; });
    }

    void ask_for_fences(std::vector<ShardId> shards) {
        if (!command_.owner_of.empty()) shards = {calls_.shard_of(command_.owner_of)};
        for (const ShardId shard : shards) call(shard, request::Fenced{.subject = command_.subject});
    }

    void on_answer(std::uint64_t tag, const answer::Any& answer) override {
        if (const auto* const fence = std::get_if<Fence>(&answer)) {
            fences_.emplace_back(tag, *fence);
        } else {
            if (is_deciding_ && std::holds_alternative<answer::Refused>(answer)) fences_.clear();
            take_(static_cast<ShardId>(tag), answer);
        }
        end_call();
    }

    void on_failure(std::uint64_t tag, Failure failure) override {
        if (failure == Failure::split) {
            ask_for_fences(heirs_of(tag));
        } else {
            silent_.push_back(static_cast<ShardId>(tag));
            has_old_fences_ = true;
        }
        end_call();
    }

private:
    static bool is_of_shard_0(const std::pair<std::uint64_t, Fence>& tagged) {
        return static_cast<ShardId>(tagged.first) == 0;
    }

    void call(ShardId shard, const request::Any& request) {
        ++waiting_;
        calls_.call(shard, request, shared_from_this(), std::uint64_t{calls_.shard_count()} << 32U | shard);
    }

    [[nodiscard]] std::vector<ShardId> heirs_of(std::uint64_t tag) const {
        return calls_.layout().heirs_of(static_cast<ShardId>(tag), static_cast<std::uint32_t>(tag >> 32U));
    }

    void end_call() {
        if (--waiting_ != 0) return;
        if (fences_.empty() || calls_.now() >= gives_up_at_) return finish();
        const bool is_decided = std::exchange(is_deciding_, false) && !std::ranges::any_of(fences_, is_of_shard_0);
        if (std::exchange(has_old_fences_, false)) return renew_fences();
        if (is_decided) return give_command();
        if (std::exchange(was_given_, false) && command_.consent.give_way)
            return command_.consent.after_overtaken([self = shared_from_this()] { self->renew_fences(); });
        CommandVersion version = 0;
        for (const auto& [tag, fence] : fences_)
            version += hash64(wire::encode(fence.commands), static_cast<ShardId>(tag));
        command_.consent.ask(
            version, [self = shared_from_this()](bool is_given) { is_given ? self->give_command() : self->finish(); });
    }

    void renew_fences() {
        for (const auto& [tag, fence] : std::exchange(fences_, {})) ask_for_fences(heirs_of(tag));
    }

    void give_command() {
        if (command_.is_outdated && command_.is_outdated()) return finish();
        if (command_.needs_shard_0 && std::ranges::count(silent_, 0) != 0) return finish();
        // A shard may have split while the client was asked.
        if (std::ranges::any_of(fences_, [&](const auto& each) { return heirs_of(each.first).size() > 1; }))
            return renew_fences();
        was_given_ = true;
        is_deciding_ = command_.shard_0_decides && std::ranges::any_of(fences_, is_of_shard_0);
        for (const auto& [tag, fence] : std::exchange(fences_, {})) {
            const auto shard = static_cast<ShardId>(tag);
            if (is_deciding_ && shard != 0) {
                fences_.emplace_back(tag, fence);
                continue;
            }
            if (command_.on_given) command_.on_given(shard, fence);
            call(shard, request::Fenced{fence, command_.subject, encoded_});
        }
    }

    void finish() {
        for (const auto& [tag, fence] : fences_) silent_.push_back(static_cast<ShardId>(tag));
        done_(std::move(silent_));
    }

    Calls& calls_;
    Command command_;
    std::string encoded_;
    OnShardsAnswer take_;
    OnShardsDone done_;
    Instant gives_up_at_ = calls_.now() + command_patience;
    std::size_t waiting_ = 0;
    std::vector<std::pair<std::uint64_t, Fence>> fences_;  // By tag, of the shards that have yet to take the command.
    bool has_old_fences_ = false;                          // They have waited for a silent shard, and may have lapsed.
    bool was_given_ = false;                               // In this round, so a fence means that it was overtaken.
    bool is_deciding_ = false;                             // Only shard 0 has been given it in this round.
    std::vector<ShardId> silent_;
};

}  // namespace

void command_shards(Calls& calls, Command command, OnShardsAnswer on_answer, OnShardsDone on_done) {
    std::make_shared<Commander>(calls, std::move(command), std::move(on_answer), std::move(on_done))
        ->ask_for_fences(every_shard(calls));
}

void command_process(Calls& calls, request::Guarded guard, Command command, OnShardsAnswer on_answer,
                     OnShardsDone on_done) {
    const std::string inner = encode_request(command.request);
    guard.command = inner;
    command.request = guard;
    command.subject = wire::Fixed64{hash64(guard.process)};
    command_shards(calls, std::move(command), std::move(on_answer), std::move(on_done));
}

std::string encode_request(const request::Any& request) {
    Buffer encoded;
    std::visit([&](const auto& frame) { wire::put_frame<request::Any>(encoded, frame); }, request);
    return std::string(encoded.view());
}

}  // namespace tandem::gateway
