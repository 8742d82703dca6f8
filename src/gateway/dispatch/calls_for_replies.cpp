// How a gateway waits for a reply that a handler has deferred. The input's own call ends, so that it holds up no other
// and its shard does not look slow. The primary sends the reply when it is made (protocol/pushed_reply.hpp). The
// gateway also asks for it at growing intervals, so failovers, splits and a client's change of box need no more than
// any request does.
#include "base/protocol_11.hpp"
#include "base/rare.hpp"
#include "gateway/dispatch/calls.hpp"
#include "protocol/notice.hpp"

namespace tandem {
namespace {

constexpr Duration longest_interval = std::chrono::milliseconds(500);
constexpr Duration least_interval_beside_pushes = std::chrono::milliseconds(200);
constexpr int waited_per_interval = 4;

}  // namespace

class Calls::AwaitedReply final : public Caller, public std::enable_shared_from_this<AwaitedReply> {
public:
    AwaitedReply(Calls& calls, const Notice& notice, std::shared_ptr<Caller> caller, std::uint64_t tag, bool is_repeat)
        : calls_(calls),
          process_(notice.text),
          producer_(notice.producer),
          seq_(notice.seq),
          caller_(std::move(caller)),
          tag_(tag),
          is_repeat_(is_repeat),
          since_(calls.now_),
          id_(reply_id_of(process_, producer_, seq_)) {}

    void wait() {
        const Duration least = calls_.speaks(since::pushed_replies) ? least_interval_beside_pushes : Duration{};
        const Duration interval = std::clamp((calls_.now_ - since_) / waited_per_interval, least, longest_interval);
        in_line_ = calls_.awaited_.emplace(calls_.now_ + interval, shared_from_this());
        calls_.awaited_by_id_.insert_or_assign(id_, this);
    }
    // Only while it waits. The result keeps it alive.
    std::shared_ptr<AwaitedReply> end_wait() {
        if (const auto found = calls_.awaited_by_id_.find(id_);
            found != calls_.awaited_by_id_.end() && found->second == this)
            calls_.awaited_by_id_.erase(found);
        return std::move(calls_.awaited_.extract(in_line_).mapped());
    }
    void ask() {
        if (caller_->has_left()) return on_failure(0, Failure::unknown);
        calls_.call(calls_.shard_of(process_), request::FindReply{process_, producer_, seq_}, shared_from_this());
    }
    void tell(ByteView reply) {
        caller_->on_answer(tag_, is_repeat_ ? answer::Any(answer::Duplicate{reply}) : answer::Saved{reply});
    }

    void on_answer(std::uint64_t tag, const answer::Any& answer) override {
        const auto* saved = std::get_if<answer::Saved>(&answer);
        if (saved == nullptr) return on_failure(tag, Failure::unknown);
        notice_in(saved->reply, Notice::Kind::awaited) ? wait() : tell(saved->reply);
    }
    // Never `busy`, which would say that the input had no effect.
    void on_failure(std::uint64_t /*tag*/, Failure /*failure*/) override {
        caller_->on_failure(tag_, Failure::unknown);
    }
    [[nodiscard]] bool is_full() const override { return caller_->is_full(); }

private:
    Calls& calls_;
    std::string process_;
    ProducerId producer_;
    std::uint64_t seq_;
    std::shared_ptr<Caller> caller_;
    std::uint64_t tag_;
    bool is_repeat_;
    Instant since_;
    ReplyId id_;
    decltype(awaited_)::iterator in_line_;
};

bool Calls::awaits_reply(Slot slot, ByteView reply, bool is_repeat) {
    const std::optional<Notice> notice = notice_in(reply, Notice::Kind::awaited);
    if (!notice || !slots_[slot].is_input()) return false;
    TANDEM_RARE("dispatch: a reply is deferred");
    const std::uint64_t tag = slots_[slot].tag;
    const bool waits = awaited_.size() < limits_.awaited_replies && slots_[slot].caller->waits_for_reply(tag);
    const auto awaited = std::make_shared<AwaitedReply>(*this, *notice, release(slot), tag, is_repeat);
    waits ? awaited->wait() : awaited->tell(seal(Notice{Notice::Kind::deferred}));
    return true;
}

// One that is dropped here is found by the next question, or by the one that is under way.
bool Calls::takes_pushed_reply(const answer::Any& answer) {
    const std::optional<Notice> notice = notice_in(reply_in(answer), Notice::Kind::replied);
    if (!notice) return false;
    const auto found = awaited_by_id_.find(ReplyId{notice->producer, notice->seq});
    if (found == awaited_by_id_.end() || found->second->is_full() || !can_describe(notice->text)) return true;
    TANDEM_RARE("dispatch: a deferred reply is pushed");
    found->second->end_wait()->tell(notice->text);
    return true;
}

void Calls::pass_on_described_replies() {
    for (UndescribedReply& held : std::exchange(undescribed_, {})) {
        const ByteView reply = held.reply;
        if (can_describe(reply)) {
            held.caller->on_answer(held.tag,
                                   held.is_repeat ? answer::Any(answer::Duplicate{reply}) : answer::Saved{reply});
        } else if (now_ - held.since >= limits_.patience) {
            held.caller->on_failure(held.tag, Failure::unknown);
        } else {
            undescribed_.push_back(std::move(held));
            continue;
        }
        bytes_ -= reply.size();
    }
}

void Calls::ask_for_replies() {
    while (!awaited_.empty() && awaited_.begin()->first <= now_) awaited_.begin()->second->end_wait()->ask();
}

}  // namespace tandem
