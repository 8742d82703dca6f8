#include "gateway/binary/binary_session.hpp"

#include <fmt/format.h>

#include "gateway/binary/binary_consumers.hpp"
#include "gateway/binary/binary_inputs.hpp"
#include "gateway/binary/binary_schemas.hpp"
#include "gateway/binary/binary_subscriptions.hpp"
#include "gateway/binary/frame_needs.hpp"
#include "gateway/dispatch/state_reader.hpp"
#include "gateway/dispatch/weak_caller.hpp"
#include "gateway/history_check.hpp"
#include "gateway/http/text.hpp"
#include "gateway/limits.hpp"
#include "gateway/refusal.hpp"
#include "protocol/client_frames.hpp"
#include "protocol/notice.hpp"
#include "protocol/sender_limits.hpp"

namespace tandem::gateway {
namespace {

using schema::Schema;
using to_client::Fault;

Fault fault_of(const Refusal& refusal) {
    switch (refusal.status()) {
        case Status::unauthorized:
        case Status::forbidden:
            return Fault::unauthorized;
        case Status::too_many_requests:
        case Status::service_unavailable:
            return Fault::busy;
        default:
            return Fault::refused;
    }
}

class BinarySession final : public Session,
                            public Caller,
                            public Outlet,
                            public std::enable_shared_from_this<BinarySession> {
public:
    BinarySession(Connection& connection, Services& services) : Session(connection), services_(services) {}

    void on_input(Buffer& input) override {
        try {
            end_pause();
            if (!opened_ && !take_preamble(input)) return;
            on_cluster_change();  // The token may have been revoked since this thread last looked.
            while (!leaving_ && take_batch(input)) {
            }
            if (!leaving_) await_rest_of_batch(input.view());
            if (token_ && !input.empty()) note_use();  // On a slow link one batch can take seconds.
        } catch (const Unsettled& question) {
            services_.people.settle(question, pause());  // Only a Hello can be, so its batch has had no effect.
        } catch (const Refusal& refusal) {
            leave(fault_of(refusal), refusal.what());
        }
    }

    [[nodiscard]] std::size_t most_unread_bytes() const override {
        return has_shown_token_ ? max_client_batch_bytes + sizeof(BatchHeader) : Session::most_unread_bytes();
    }

    void on_alarm() override {
        if (!token_) return leave(Fault::refused, "no Hello came");
        on_cluster_change();
        if (leaving_) return;
        if (connection().unsent_bytes() == 0) send(to_client::Heartbeat{});
        schedule_heartbeat();
    }

    void before_write() override {
        if (frames_.empty()) return;
        schedule_heartbeat();
        leave_if_unread();
        tell_mark();
        tell_outlook();
        put_batch(connection().output(), frames_.view());
        if (frames_.size() > limits::message_bytes) frames_ = Buffer();
        frames_.clear();
    }

    void on_all_sent() override {
        services_.large_answer_bytes -= std::exchange(state_bytes_, 0);
        if (!std::exchange(was_full_, false)) return;
        subscriptions_.resume();
        consumers_.resume();
    }

    void on_cluster_change() override {
        if (!token_) return;
        if (!services_.is_serving()) return leave(Fault::unknown, not_serving);
        // A person's client is not turned away, so that it returns at once with a renewed token.
        if (services_.access.is_revoked(*token_))
            leave(token_->person ? Fault::busy : Fault::unauthorized, services_.access.why_revoked(*token_));
        tell_outlook();
    }

    [[nodiscard]] bool streams_to_person() const override { return token_ && token_->person; }
    [[nodiscard]] bool is_idle() const override { return !token_; }

    [[nodiscard]] bool is_full() const override {
        return attached() && connection().unsent_bytes() > limits::unsent_reply_bytes;
    }

    [[nodiscard]] bool has_left() const override { return !attached(); }

    [[nodiscard]] bool takes_credit() const override { return knows_frames_of_0_6(); }

    void on_credit(Range names, std::optional<std::uint32_t> inputs) override {
        send(to_client::Credit{names.from, names.to, inputs});
    }

    void on_uncompared(std::uint64_t id, std::uint64_t next) override {
        if (knows_frames_of_0_6()) send(to_client::Uncompared{id, next});
    }

    void on_answer(std::uint64_t id, const answer::Any& answer) override {
        std::visit(wire::Overloaded{
                       [&](const answer::Saved& saved) { send_saved(id, false, saved.reply); },
                       [&](const answer::Duplicate& duplicate) { send_saved(id, true, duplicate.reply); },
                       [&](const answer::Gap& gap) {
                           send(to_client::Gap{id, gap.expected});
                       },
                       [&](const answer::Refused& refused) {
                           const bool is_denied = is_denial(refused.detail);
                           fail(id, is_denied ? Fault::unauthorized : Fault::refused, refused.detail);
                       },
                       [&](const answer::Full& full) { fail(id, Fault::refused, full.detail); },
                       [&](const answer::Reused& reused) { fail(id, Fault::reused, explain(reused)); },
                       [&](const answer::Expired& expired) {
                           send(to_client::Expired{id, expired.now, expired.is_forgotten});
                       },
                       [&](const answer::State& state) { send_state(id, state); },
                       [&](const answer::NotFound&) { fail(id, Fault::not_found, "the process is not running"); },
                       [&](const answer::Held&) { fail(id, Fault::unknown, is_held); },
                       [&](const auto&) { fail(id, Fault::unknown, {}); },
                   },
                   answer);
    }

    void on_failure(std::uint64_t id, Failure failure) override {
        fail(id, failure == Failure::busy ? Fault::busy : Fault::unknown, {});
    }

    // Copied on this thread it could hold up the heartbeats, and the client would leave to ask elsewhere, for ever.
    void on_large_state(std::uint64_t id, const std::shared_ptr<const answer::State>& state) override {
        const Schema* schema = services_.catalog.find(state->module);
        const std::size_t bytes = state->state.size();
        if (schema == nullptr || !services_.has_room_for_answer(bytes)) return on_failure(id, Failure::busy);
        services_.large_answer_bytes += bytes;
        const to_client::State frame{id, schemas_.describe(*schema), state->state};
        services_.offload([&services = services_, weak = weak_from_this(), state, frame, bytes] {
            Buffer frames;
            wire::put_frame<to_client::Any>(frames, frame);
            const auto batch = std::make_shared<Buffer>();
            put_batch(*batch, frames.view());
            services.post([&services, weak, batch, bytes] {
                services.large_answer_bytes -= bytes;
                if (const auto session = weak.lock()) session->send_batch(*batch);
            });
        });
    }

private:
    // A client of 0.5.1 would take them for damage, and its producer never expires.
    [[nodiscard]] bool knows_frames_of_0_6() const { return inputs_.has_expiring_producer(); }

    bool take_preamble(Buffer& input) {
        opened_ = input.size() >= client_preamble.size();
        if (!opened_) return false;
        if (!input.view().starts_with(client_preamble)) {
            throw Refusal(
                fmt::format("this box speaks version {} of the client protocol", int{client_preamble.back()}));
        }
        input.consume(client_preamble.size());
        return true;
    }

    void tell_mark() {
        if (!told_mark_ || leaving_ || !services_.calls().map()) return;
        const HistoryMark mark = services_.history().mark();
        if (std::exchange(told_mark_, mark) != mark) wire::put_frame<to_client::Any>(frames_, to_client::Mark{mark});
    }

    void tell_outlook() {
        if ((client_knows_ & client_knows::outlook) == 0 || !services_.is_serving()) return;
        if (std::exchange(told_outlook_, services_.outlook_changes) == services_.outlook_changes) return;
        const std::vector<Box>& boxes = services_.map().boxes;
        const Outlook& outlook = services_.outlook;
        const BoxConfig& config = services_.config;
        to_client::Outlook frame{config.boxes.at(config.self).zone, outlook.is_robbed, outlook.has_room};
        for (const BoxId box : outlook.missed) {
            if (box < boxes.size()) frame.missed.emplace_back(boxes[box].name);
        }
        send(frame);
    }

    bool take_batch(Buffer& input) {
        const NextBatch batch = next_batch(input.view(), max_client_batch_bytes);
        if (batch.state == NextBatch::State::incomplete) return false;
        if (batch.state == NextBatch::State::damaged) throw Refusal("a batch failed its checksum");
        if (batch.state == NextBatch::State::too_large) {
            throw Refusal(fmt::format("a batch may have {} bytes", max_client_batch_bytes));
        }
        const auto take = [this](const auto& frame) { this->take_frame(frame); };
        if (!wire::for_each_frame<from_client::Any>(batch.frames, take).empty()) throw Refusal("a malformed frame");
        input.consume(batch.bytes_taken());
        return true;
    }

    // Only a client with a token may make the gateway hold much, and only within the bound for all of them.
    void await_rest_of_batch(ByteView start) {
        const bool is_large = start.size() > limits::header_bytes;
        set_arriving_bytes(is_large ? start.size() : 0);
        if (!is_large) return;
        if (!has_shown_token_) check_hello(start.substr(sizeof(BatchHeader), limits::header_bytes));
        if (services_.arriving_body_bytes > limits::arriving_body_bytes && start.size() > limits::command_bytes) {
            throw Refusal("too many large requests are arriving at once", Status::too_many_requests);
        }
    }

    void check_hello(ByteView frames) {
        wire::Reader reader(frames);
        const bool is_hello = reader.varint() == wire::tag_of<from_client::Any, from_client::Hello>;
        const auto hello = reader.get<from_client::Hello>();
        if (!is_hello || !reader.ok()) {
            throw Refusal(fmt::format("the first frame must be a Hello of at most {} bytes", limits::header_bytes));
        }
        std::ignore = services_.access.authenticate(hello.token);
        has_shown_token_ = true;
    }

    void set_arriving_bytes(std::size_t bytes) {
        services_.arriving_body_bytes += bytes - std::exchange(arriving_bytes_, bytes);
    }

    template <class Frame>
    void take_frame(const Frame& frame) {
        if (token_.has_value() == std::is_same_v<Frame, from_client::Hello>) {
            throw Refusal("Hello must be the first frame, and come only once");
        }
        constexpr bool is_call = requires {
            frame.id;
        }
        || requires {
            frame.subscribe.id;
        };
        if (is_call && !std::is_same_v<Frame, from_client::Unsubscribe>) note_use();
        try {
            if (token_) {
                const Need need = need_of(frame);
                if (token_->person) fit_to_need(*token_, need, processes_named_by(frame));
                require_access(*token_, need);
            }
            on_frame(frame);
        } catch (const Unsettled&) {
            throw;
        } catch (const Refusal& refusal) {
            ++services_.figures->refusals;
            if constexpr (requires { frame.id; }) {
                refuse(frame.id, refusal);
            } else if constexpr (requires { frame.subscribe.id; }) {
                refuse(frame.subscribe.id, refusal);
            } else {
                throw;
            }
        }
    }

    void on_frame(const from_client::Hello& hello) {
        Grant token = services_.access.authenticate(hello.token);
        if (connection().is_over_limit()) throw Refusal("too many connections", Status::service_unavailable);
        if (!services_.is_serving()) throw Refusal(std::string(not_serving), Status::service_unavailable);
        token_ = std::move(token);
        has_shown_token_ = true;
        on_frame(from_client::Producer{hello.producer});
        read_caller_ = std::make_shared<WeakCaller>(weak_from_this());
        const BoxConfig& config = services_.config;
        send(to_client::Welcome{config.boxes.at(config.self).name, config.shards});
    }

    void on_frame(const from_client::History& history) {
        if (!std::exchange(knows_history_, true)) {
            require_history(services_, *token_, history.seen);
            return send(to_client::History{services_.map().history});
        }
        ClientHistory& marks = services_.history();
        marks.prepare();
        // The client is sent away for now, and the shards have answered when it returns.
        if (marks.judge(history.seen) == ClientHistory::Verdict::undecided && services_.calls().map())
            marks.inquire(history.seen, [] {});
        require_history(services_, *token_, history.seen);
        told_mark_ = history.seen;
    }

    void on_frame(const from_client::Ping& /*ping*/) { send(to_client::Heartbeat{}); }

    void on_frame(const from_client::Describe& describe) { schemas_.take(describe); }

    void on_frame(const from_client::Producer& producer) { inputs_.take(producer); }
    void on_frame(const from_client::Input& input) { inputs_.take(*token_, input, shared_from_this()); }
    void on_frame(const from_client::KeyedInput& input) { inputs_.take(*token_, input, shared_from_this()); }
    void on_frame(const from_client::Received& received) { inputs_.take(*token_, received); }

    void on_frame(const from_client::SubscribeInEra& frame) { on_frame(frame.subscribe, frame.era); }

    void on_frame(const from_client::Subscribe& subscribe, std::optional<Era> era = std::nullopt) {
        checked_type_of(subscribe.process);
        stop_call(subscribe.id);
        subscriptions_.add(subscribe, era);
    }

    void on_frame(const from_client::Unsubscribe& unsubscribe) {
        if ((unsubscribe.id & ~client_knows::bits) == client_knows::more) {
            client_knows_ = unsubscribe.id;
            if ((client_knows_ & client_knows::even_if_held) != 0) inputs_.ask_past_hold();
            return tell_outlook();
        }
        stop_call(unsubscribe.id);
    }

    void stop_call(CallId id) {
        subscriptions_.stop(id);
        consumers_.stop(id);
    }

    void on_frame(const from_client::PutConsumer& put) { consumers_.take(*token_, put, shared_from_this()); }
    void on_frame(const from_client::Acknowledge& ack) { consumers_.take(*token_, ack, shared_from_this()); }
    void on_frame(const from_client::Consume& consume) { consumers_.take(*token_, consume); }

    void on_frame(const from_client::Read& read) {
        checked_type_of(read.process);
        if (static_cast<std::size_t>(read_caller_.use_count()) > limits::pending_reads) {
            return on_failure(read.id, Failure::busy);
        }
        read_state(services_.calls(), read.process, read_caller_, read.id);
    }

    template <class Frame>
    void send(const Frame& frame) {
        if (!attached() || leaving_) return;
        if (frames_.empty()) connection().output();
        wire::put_frame<to_client::Any>(frames_, frame);
    }

    void send_frame(const to_client::Any& frame) override {
        std::visit([this](const auto& kind) { this->send(kind); }, frame);
    }

    void refuse(CallId id, const Refusal& refusal) override { fail(id, fault_of(refusal), refusal.what()); }

    IsWanted while_client_waits() override { return connection().while_client_waits(); }

    [[nodiscard]] bool is_in_use() const {
        return !subscriptions_.empty() || !consumers_.empty() || services_.now() < last_used_ + std::chrono::seconds(1);
    }

    void note_use() {
        const bool was_in_use = is_in_use();
        last_used_ = services_.now();
        if (!was_in_use) schedule_heartbeat();
    }

    // Every write puts it off, so a busy connection carries none.
    void schedule_heartbeat() {
        if (leaving_) return;
        connection().set_alarm(services_.now() +
                               (is_in_use() ? client_heartbeat_interval : idle_client_heartbeat_interval));
    }

    void leave_if_unread() {
        if (connection().unsent_bytes() > limits::most_unsent_bytes) leave(Fault::busy, "answers are not being read");
    }

    void send_batch(Buffer& batch) {
        if (!attached() || leaving_) return;
        leave_if_unread();
        before_write();  // The description of its type must go first.
        if (leaving_) return;
        count_unsent_state(batch.size());
        Buffer& output = connection().output();
        output.empty() ? output.swap(batch) : output.append(batch.view());
    }

    void fail(CallId id, Fault fault, ByteView detail) { send(to_client::Failed{id, fault, detail}); }

    void send_saved(CallId id, bool duplicate, ByteView reply) {
        if (!reply.empty()) {
            const std::optional<Notice> notice = unseal<Notice>(reply);
            if (notice && (notice->kind == Notice::Kind::refused || notice->kind == Notice::Kind::kept_refusal))
                return fail(id, Fault::declined, notice->text);
            describe_type_of(reply);
        }
        send(to_client::Saved{id, duplicate, reply});
    }

    void send_state(CallId id, const answer::State& state) {
        const Schema* schema = services_.catalog.find(state.module);
        const std::size_t bytes = state.state.size();
        if (schema == nullptr || !services_.has_room_for_answer(bytes)) return on_failure(id, Failure::busy);
        count_unsent_state(bytes);
        send(to_client::State{id, schemas_.describe(*schema), state.state});
    }

    void count_unsent_state(std::size_t bytes) {
        if (!attached() || bytes <= limits::unsent_bytes) return;
        state_bytes_ += bytes;
        services_.large_answer_bytes += bytes;
    }

    void describe_type_of(ByteView message) override {
        if (const Schema* schema = services_.catalog.schema_of(message)) schemas_.describe(*schema);
    }

    bool note_if_full() override {
        const bool full = reader_is_behind(frames_.size());
        was_full_ = was_full_ || full;
        return full;
    }

    void leave(Fault fault, ByteView detail) {
        send(to_client::Goodbye{fault, detail});
        leaving_ = true;
        connection().finish();
    }

    void on_detach() override {
        subscriptions_.stop_all();
        consumers_.stop_all();
        set_arriving_bytes(0);
        services_.large_answer_bytes -= std::exchange(state_bytes_, 0);
    }

    Services& services_;
    std::optional<Grant> token_;
    std::size_t arriving_bytes_ = 0;  // Its share of Services::arriving_body_bytes.
    std::size_t state_bytes_ = 0;     // Its share of Services::large_answer_bytes.
    CallId client_knows_ = 0;
    std::optional<std::uint64_t> told_outlook_;
    bool knows_history_ = false;
    std::optional<HistoryMark> told_mark_;  // Empty unless the client keeps marks.
    BinarySchemas schemas_{services_.catalog, *this};
    BinaryInputs inputs_{services_, schemas_};
    BinarySubscriptions subscriptions_{services_, *this};
    BinaryConsumers consumers_{services_, *this};
    std::shared_ptr<Caller> read_caller_;  // It counts the pending reads, by being shared among them.
    Buffer frames_;                        // This turn's batch.
    Instant last_used_;
    bool opened_ = false;
    bool has_shown_token_ = false;  // Perhaps in a batch that is still arriving.
    bool was_full_ = false;
    bool leaving_ = false;
};

}  // namespace

std::shared_ptr<Session> make_binary_session(Connection& connection, Services& services) {
    return std::make_shared<BinarySession>(connection, services);
}

}  // namespace tandem::gateway
