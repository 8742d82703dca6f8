#include "gateway/dispatch/table_setter.hpp"

namespace tandem::gateway {
namespace {

using Kind = TableResult::Kind;

constexpr Duration patience = std::chrono::seconds(20);

class TableSetter final : public Caller, public std::enable_shared_from_this<TableSetter> {
public:
    TableSetter(Calls& calls, std::string name, std::string message, std::function<void(const TableResult&)> done,
                Consent consent)
        : calls_(calls),
          name_(std::move(name)),
          message_(std::move(message)),
          done_(std::move(done)),
          consent_(std::move(consent)) {}

    void ask() { calls_.call(0, next_request(), shared_from_this()); }

    void on_answer(std::uint64_t /*tag*/, const answer::Any& answer) override {
        std::visit(wire::Overloaded{
                       [&](const answer::Table& table) { on_settled(table); },
                       [&](const answer::Done& /*begun*/) { go_on(Step::await_end); },
                       [&](const answer::Refused& refused) {
                           done_({Kind::refused, std::string(refused.detail)});
                       },
                       [&](const answer::Held& /*held*/) { done_({Kind::held}); },
                       [&](const auto& /*overtaken*/) {
                           consent_.after_overtaken([self = shared_from_this()] { self->go_on(Step::await_turn); });
                       },
                   },
                   answer);
    }

    void on_failure(std::uint64_t /*tag*/, Failure /*failure*/) override { go_on(step_); }

private:
    enum class Step : std::uint8_t { await_turn, begin, await_end };

    [[nodiscard]] request::Any next_request() const {
        if (step_ != Step::begin) return request::ReadTable{name_, /*awaits_change=*/true};
        const request::SetTable set{name_, version_, message_};
        return request::SetTableOnce{set, id_};
    }

    void on_settled(const answer::Table& table) {
        // If the version is still lower, a recovery has taken the change back.
        if (step_ == Step::await_end && table.version >= version_) return done_({.version = version_});
        version_ = table.version + 1;
        id_ = calls_.unique_number();
        consent_.ask(table.version, [self = shared_from_this()](bool is_given) {
            is_given ? self->go_on(Step::begin) : self->done_({Kind::unknown, no_longer_wanted});
        });
    }

    void go_on(Step next) {
        step_ = next;
        if (calls_.now() < gives_up_at_) return ask();
        done_(
            {Kind::unknown, step_ == Step::await_end
                                ? "the change has begun, and ends by itself once every shard serves. See tandem status"
                                : "the change may not have begun, because a shard is not serving, or a deploy or "
                                  "another change is under way. See tandem status, and try again"});
    }

    Calls& calls_;
    std::string name_;
    std::string message_;
    std::function<void(const TableResult&)> done_;
    Consent consent_;
    Instant gives_up_at_ = calls_.now() + patience;
    Step step_ = Step::await_turn;
    std::uint64_t version_ = 0;
    std::uint64_t id_ = 0;
};

}  // namespace

void set_table(Calls& calls, std::string name, std::string message, std::function<void(const TableResult&)> done,
               Consent consent) {
    std::make_shared<TableSetter>(calls, std::move(name), std::move(message), std::move(done), std::move(consent))
        ->ask();
}

}  // namespace tandem::gateway
