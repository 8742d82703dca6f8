#include "tools/sim/client.hpp"

#include "base/box_ids.hpp"

namespace tandem::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration watch_interval = 10ms;
constexpr Duration repeat_interval = 50ms;
constexpr Duration gateway_silence = 50ms + watch_interval;
constexpr Duration answer_patience = 2s;

template <class Family>
std::string encode_frame(const Family& any) {
    Buffer bytes;
    std::visit([&](const auto& frame) { wire::put_frame<Family>(bytes, frame); }, any);
    return std::string(bytes.view());
}

}  // namespace

// The gateway's end of one connection. What it hears reaches the client a little later, if it is still open then.
class Client::Connection final : public Caller, public std::enable_shared_from_this<Connection> {
public:
    Connection(Client& client, Host* host, LaneId lane)
        : client(client), host(host), gateway_(host != nullptr ? &host->lane(lane).gateway() : nullptr) {}

    void to_gateway(std::function<void(Dispatcher&)> job) {
        if (gateway_ == nullptr) return;
        gateway_->post(client.world_.now() + client.options_.network_delay,
                       [this, job = std::move(job)] { job(gateway_->dispatcher()); });
    }
    void to_client(Job job) {
        client.world_.after(client.options_.network_delay, [this, job = std::move(job)] {
            if (open) job();
        });
    }

    void transmit(std::uint64_t id, const Call& call) {
        to_gateway([this, id, shard = call.shard, bytes = call.request](Dispatcher& dispatcher) {
            wire::for_each_frame<request::Any>(bytes, [&]<class Request>(const Request& request) {
                if constexpr (std::is_same_v<Request, request::Input>) {
                    set_terms(client.terms_);
                    if (!dispatcher.calls().send_input(request, shared_from_this(), id)) on_failure(id, Failure::busy);
                } else {
                    if (shard >= dispatcher.calls().shard_count())
                        return on_failure(id, Failure::busy);  // Its map is old.
                    const auto process = process_in(request);
                    dispatcher.calls().call(process ? dispatcher.calls().shard_of(*process) : shard, request,
                                            shared_from_this(), id);
                }
            });
        });
    }
    void on_answer(std::uint64_t id, const answer::Any& answer) override {
        to_client([this, id, bytes = encode_frame(answer)] { client.on_answer(id, bytes); });
    }
    void on_failure(std::uint64_t id, Failure /*failure*/) override { on_answer(id, answer::Busy{}); }
    [[nodiscard]] bool waits_for_reply(std::uint64_t id) const override { return !client.impatient_.contains(id); }
    // A gateway does not hear that from a client which is cut off, so on half the seeds none does.
    [[nodiscard]] bool has_left() const override { return !open && client.options_.seed % 2 == 1; }

    void subscribe(Stream& stream);
    void subscribe(Consumption& consumption);
    void close();
    void resume();

    Client& client;
    Host* const host;
    bool open = true;

private:
    GatewayThread* gateway_;
    std::vector<std::unique_ptr<Reader>> readers_;
    std::vector<std::unique_ptr<Sink>> sinks_;
    std::vector<std::shared_ptr<BacklogReader>> backlog_readers_;
};

class Client::Reader final : public FeedReader {
public:
    Reader(Connection& connection, Stream& stream) : connection_(connection), stream_(stream) {}

    void on_start(RecordNumber /*after*/) override {}
    void on_record(RecordNumber number, ByteView message) override {
        connection_.to_client([this, number, bytes = std::string(message)] {
            advance(number, number);
            stream_.on_record(number, bytes);
        });
    }
    void on_missed(RecordNumber first, RecordNumber last) override {
        connection_.to_client([this, first, last] {
            advance(first, last);
            if (stream_.on_missed) return stream_.on_missed(first, last);
            connection_.client.world_.fail("records {} to {} of {} are not kept", first, last, stream_.process);
        });
    }
    void on_reset(RecordNumber after) override {
        connection_.client.world_.fail("the output of {} went back to record {}", stream_.process, after);
    }
    [[nodiscard]] bool is_full() const override { return !connection_.client.reading_; }

private:
    void advance(RecordNumber first, RecordNumber last) {
        if (first != stream_.position + 1) {
            connection_.client.world_.fail("record {} of {} came after record {}", first, stream_.process,
                                           stream_.position);
        }
        stream_.position = last;
    }

    Connection& connection_;
    Stream& stream_;
};

void Client::Connection::subscribe(Stream& stream) {
    Reader* reader = readers_.emplace_back(std::make_unique<Reader>(*this, stream)).get();
    to_gateway([reader, process = stream.process, after = stream.position](Dispatcher& dispatcher) {
        dispatcher.feeds().add(*reader, process, after, Era{});
    });
}

class Client::Sink final : public BacklogSink {
public:
    Sink(Connection& connection, Consumption& consumption) : connection_(connection), consumption_(consumption) {}

    void on_open(Bookmark /*from*/, bool is_reset) override {
        if (!is_reset) return;
        std::optional<int>& resets = connection_.client.resets_;
        if (!resets) return connection_.client.world_.fail("the stream of {} was reset", consumption_.consumer);
        ++*resets;
    }
    void on_gap(Bookmark /*to*/) override {
        if (connection_.open) connection_.client.world_.fail("the stream of {} has a gap", consumption_.consumer);
    }
    bool take(const KeptRecord& record, Bookmark bookmark) override {
        if (!connection_.client.reading_) return false;
        connection_.to_client([this, bookmark, bytes = wire::encode(record)] {
            consumption_.after = bookmark;
            consumption_.on_record(wire::Reader(bytes).get<KeptRecord>(), bookmark.position);
        });
        return true;
    }
    void on_end(End end) override {
        // The client has acknowledged through another connection, and may have left this one unheard.
        if (end == End::left_behind && !connection_.open) return;
        connection_.client.world_.fail("the stream of consumer {} has ended", consumption_.consumer);
    }

private:
    Connection& connection_;
    Consumption& consumption_;
};

void Client::Connection::subscribe(Consumption& consumption) {
    Sink* sink = sinks_.emplace_back(std::make_unique<Sink>(*this, consumption)).get();
    to_gateway([this, sink, consumer = consumption.consumer, after = consumption.after,
                part = consumption.part](Dispatcher& dispatcher) {
        dispatcher.add(backlog_readers_.emplace_back(
            std::make_shared<BacklogReader>(dispatcher.calls(), *sink, consumer, "", after, part)));
    });
}

void Client::Connection::close() {
    open = false;
    to_gateway([this](Dispatcher& dispatcher) {
        for (const auto& reader : readers_) dispatcher.feeds().remove(*reader);
        for (const auto& reader : backlog_readers_) reader->stop();
    });
}

void Client::Connection::resume() {
    to_gateway([this](Dispatcher& dispatcher) {
        for (const auto& reader : readers_) dispatcher.feeds().resume(*reader);
    });
}

Client::Client(World& world, const Options& options, const std::vector<Host*>& hosts, std::string_view name, BoxId box)
    : world_(world), options_(options), hosts_(hosts), name_(name), box_(box) {
    reconnect(box);
    world_.after(watch_interval, [this] { watch(); });
}

Client::~Client() = default;

std::uint64_t Client::send(const std::string& process, ByteView message, OnAnswer on_answer, bool waits_for_reply) {
    const std::uint64_t number = ++numbers_[process];
    if (!waits_for_reply) impatient_.insert(last_id_ + 1);
    call({}, request::Input{process, producer_id(name_), number, message},
         [this, process, on_answer = std::move(on_answer)](const answer::Any& answer) {
             // A refusal uses up no number.
             if (std::holds_alternative<answer::Refused>(answer) || std::holds_alternative<answer::NotFound>(answer)) {
                 --numbers_[process];
             }
             if (on_answer) on_answer(answer);
         });
    return number;
}

void Client::call(ShardId shard, const request::Any& request, OnAnswer on_answer) {
    Call& call =
        calls_[++last_id_] = {.shard = shard, .request = encode_frame(request), .on_answer = std::move(on_answer)};
    transmit(last_id_, call);
}

void Client::follow(const std::string& process, OnRecord on_record, OnMissed on_missed) {
    connections_.back()->subscribe(streams_.emplace_back(Stream{process, std::move(on_record), std::move(on_missed)}));
}

void Client::consume(const std::string& consumer, OnKept on_record, std::optional<Range> part) {
    connections_.back()->subscribe(consumptions_.emplace_back(Consumption{consumer, std::move(on_record), part}));
}

void Client::set_reading(bool reading) {
    reading_ = reading;
    if (reading) connections_.back()->resume();
}

void Client::transmit(std::uint64_t id, Call& call) {
    call.to_repeat = under_way_[call.shard] >= most_under_way_;
    if (call.to_repeat) return;
    ++under_way_[call.shard];
    call.sent = world_.now();
    connections_.back()->transmit(id, call);
}

void Client::on_answer(std::uint64_t id, const std::string& bytes) {
    const auto found = calls_.find(id);
    if (found == calls_.end()) return;
    --under_way_[found->second.shard];
    wire::for_each_frame<answer::Any>(bytes, [&]<class Answer>(const Answer& answer) {
        if constexpr (std::is_same_v<Answer, answer::Busy> || std::is_same_v<Answer, answer::Gap>) {
            found->second.to_repeat = true;
        } else if constexpr (!std::is_same_v<Answer, answer::Switched> && !std::is_same_v<Answer, answer::NeedsPurge>) {
            impatient_.erase(id);
            calls_.extract(found).mapped().on_answer(answer);
        }
    });
}

void Client::reconnect(BoxId box) {
    if (!connections_.empty()) connections_.back()->close();
    box_ = box;
    under_way_.clear();
    served_at_ = world_.now();
    const auto lane = static_cast<LaneId>(world_.random().below(options_.lanes));
    connections_.push_back(std::make_shared<Connection>(*this, hosts_[box], lane));
    for (auto& [id, call] : calls_) transmit(id, call);
    for (Stream& stream : streams_) connections_.back()->subscribe(stream);
    for (Consumption& consumption : consumptions_) connections_.back()->subscribe(consumption);
}

bool Client::is_served() const {
    const Host* host = connections_.back()->host;
    return host != nullptr && host == hosts_[box_] && !host->frozen() && host->may_serve();
}

void Client::watch() {
    world_.after(watch_interval, [this] { watch(); });
    if (is_served()) served_at_ = world_.now();
    const bool kept_waiting = !calls_.empty() && !calls_.begin()->second.to_repeat &&
                              world_.now() - calls_.begin()->second.sent > answer_patience;
    if (world_.now() - served_at_ >= gateway_silence || kept_waiting) {
        std::vector<BoxId> serving;
        for (const BoxId box : box_ids(hosts_.size())) {
            const bool allowed =
                stays_ ? box == box_ && hosts_[box] != connections_.back()->host : box != box_ || !kept_waiting;
            if (allowed && hosts_[box] != nullptr && !hosts_[box]->frozen() && hosts_[box]->may_serve())
                serving.push_back(box);
        }
        if (!serving.empty()) return reconnect(world_.random().among(serving));
    }
    if (world_.now() < repeat_at_) return;
    repeat_at_ = world_.now() + repeat_interval;
    for (auto& [id, call] : calls_) {
        if (call.to_repeat) transmit(id, call);
    }
}

}  // namespace tandem::sim
