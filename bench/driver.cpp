#include "bench/driver.hpp"

#include <numeric>
#include <thread>

#include "bench/wrong_answer.hpp"

namespace tandem::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t most_in_one_turn = 8192;
constexpr std::int64_t most_unacknowledged = 2'000'000;

}  // namespace

Driver::Driver(const Options& options, const Access& access, Signals& signals, std::uint32_t index)
    : options_(options),
      access_(access),
      signals_(signals),
      index_(index),
      random_(options.seed + std::uint64_t{options.part} * most_threads + index + 1),
      offset_(std::chrono::floor<Duration>(std::chrono::system_clock::now()).time_since_epoch() -
              steady_now().time_since_epoch()) {
    constexpr std::size_t unbounded = std::numeric_limits<std::size_t>::max();  // `drive` keeps its own bound.
    const Range mine = own_clients();
    const auto add_clients = [&](const Access& with) {
        for (std::uint32_t place = mine.first; place < mine.first + mine.count; ++place)
            clients_.emplace_back(
                with, ClientOptions{.window = unbounded, .window_bytes = unbounded, .first_endpoint = place});
    };
    add_clients(access);
    readings_clients_ = clients_.size();
    Access for_storms = access;
    for_storms.token = signals.storm_token;
    if (!for_storms.token.empty()) add_clients(for_storms);
}

Range Driver::share(std::uint32_t total) const {
    const Range part = share_of(total, options_.part, options_.parts);
    const Range mine = share_of(part.count, index_, options_.threads);
    return {part.first + mine.first, mine.count};
}

Range Driver::own_clients() const {
    return share_of(static_cast<std::uint32_t>(signals_.client_boxes.size()), index_, options_.threads);
}

Consoles& Driver::open_consoles(Consoles::OnEvent on_event) {
    Consoles& consoles = consoles_.emplace(access_, std::move(on_event));
    publish();
    return consoles;
}

void Driver::name_busiest(std::string process) {
    const std::lock_guard lock(signals_.mutex);
    signals_.busiest_process = std::move(process);
}

std::uint64_t Driver::pending() const {
    return std::transform_reduce(clients_.begin(), clients_.end(), std::uint64_t{0}, std::plus(),
                                 std::mem_fn(&Client::pending));
}

void Driver::poll() {
    if (signals_.abort) throw std::runtime_error("the run was given up");
    for (Client& client : clients_) {
        now_ = steady_now();
        const std::uint64_t moves = client.moves();
        polled_endpoint_ = client.endpoint();
        client.poll();
        if (client.moves() != moves) last_client_move_ = now_;
    }
    if (consoles_) consoles_->poll(now_);
    if (now_ >= next_publication_) publish();
}

void Driver::publish() {
    next_publication_ = now_ + 20ms;
    signals_.sent += std::exchange(sent_, 0);
    signals_.saved += std::exchange(saved_, 0);
    signals_.records += std::exchange(records_, 0);
    const std::lock_guard lock(signals_.mutex);
    signals_.longest_lately = std::max(signals_.longest_lately.load(), std::exchange(longest_, {}));
    std::size_t place = own_clients().first;
    for (const Client& client : std::span(clients_).first(readings_clients_))
        signals_.client_boxes[place++] = client.endpoint();
    signals_.timeline.merge(recent_);
    recent_.clear();
    signals_.last_client_move = std::max(signals_.last_client_move, last_client_move_);
    if (!consoles_) return;
    signals_.last_console_move = std::max(signals_.last_console_move, consoles_->last_move());
    consoles_->follow(signals_.placement);
}

// Until something arrives.
void Driver::rest(Instant until) {
    descriptors_.clear();
    for (const Client& client : clients_) descriptors_.push_back({.fd = client.descriptor(), .events = POLLIN});
    if (consoles_) descriptors_.push_back({.fd = consoles_->descriptor(), .events = POLLIN});
    client::wait_for(descriptors_, std::min(until - steady_now(), Consoles::check_interval));
}

// Looking now and then costs a box nothing, where waiting on the sockets would have it wake this thread for each
// record.
void Driver::read_consoles_until(Instant until) {
    constexpr Duration interval = 500us;
    for (Instant next = steady_now() + interval; consoles_ && next < until; next = steady_now() + interval) {
        std::this_thread::sleep_until(next);
        consoles_->poll(next);
    }
    std::this_thread::sleep_until(until);
}

void Driver::await(const std::function<std::uint64_t()>& missing, const std::function<std::string()>& describe) {
    std::uint64_t least = std::numeric_limits<std::uint64_t>::max();
    Instant progressed = steady_now();
    for (poll(); missing() != 0; poll()) {
        if (const std::uint64_t left = missing(); left < least) {
            least = left;
            progressed = now_;
        }
        if (now_ - progressed > options_.patience) {
            throw std::runtime_error(
                fmt::format("no progress for {} s: {}", in_seconds(options_.patience), describe()));
        }
        rest(Instant::max());
    }
}

void Driver::send_each(std::string_view what, std::size_t count, const std::function<void(std::size_t)>& send) {
    const std::uint64_t window = options_.load == Load::national ? 32'768 : 8192;
    std::size_t next = 0;
    await(
        [&] {
            for (std::uint64_t open = pending(); next < count && open < window; ++open) send(next++);
            return count - next + pending();
        },
        [&] { return fmt::format("{} of {} inputs to {} have no answer", pending(), count, what); });
}

void Driver::audit(std::size_t count, const std::function<void(std::size_t, Audited)>& ask) {
    std::vector<std::size_t> open(count);
    std::iota(open.begin(), open.end(), 0);
    std::string example;
    for (Instant deadline = steady_now() + options_.patience; !open.empty();) {
        if (steady_now() > deadline) throw WrongAnswer("{} processes are behind: {}", open.size(), example);
        if (!example.empty()) std::this_thread::sleep_for(100ms);
        const std::vector<std::size_t> asked = std::exchange(open, {});
        send_each("audit the state", asked.size(), [&](std::size_t place) {
            ask(asked[place], [&, place](std::string shortfall) {
                if (shortfall.empty()) return;
                example = std::move(shortfall);
                open.push_back(asked[place]);
            });
        });
        if (open.size() < asked.size()) deadline = steady_now() + options_.patience;
    }
}

Instant Driver::await_start() {
    await([&] { return consoles_ ? consoles_->unattached() : 0; },
          [&] { return "consoles cannot connect; " + (consoles_ ? consoles_->trouble() : ""); });
    ++signals_.ready;
    for (poll(); signals_.start.load() > now_; poll()) rest(signals_.start);
    start_ = signals_.start;
    recent_ = Timeline(start_);
    return start_;
}

// A busy generator works in ticks and ignores its sockets between them, which saves both sides most of their wake-ups.
// The delay that this adds is counted in every wait. A quiet one sends on time and wakes for each answer.
void Driver::drive(const std::function<Instant(Instant)>& offer) {
    Instant last_offer = steady_now();
    for (;;) {
        const Instant began = steady_now();
        const Instant stop = signals_.stop;
        const auto room = std::min(most_in_one_turn, most_unacknowledged - static_cast<std::int64_t>(pending()));
        budget_ = room;
        const Instant next = offer(std::min(began, stop));
        const bool is_busy = room - budget_ > 2;
        if (budget_ != room || next > began) last_offer = began;
        poll();
        if (began >= stop && (next >= stop || is_closed_loop(options_))) return;
        if (began - options_.patience > (is_closed_loop(options_) ? last_offer : next)) {
            throw std::runtime_error(fmt::format("the cluster is {} s behind the load, with {} inputs unacknowledged",
                                                 in_seconds(options_.patience), pending()));
        }
        if (budget_ == 0 && room > 0) continue;
        if (is_busy || next <= began) {
            read_consoles_until(began + options_.tick);
        } else {
            rest(std::min(next, stop));
        }
    }
}

void Driver::drain(const std::function<std::uint64_t()>& awaited, const std::function<std::string()>& describe) {
    await([&] { return pending() + awaited(); },
          [&] {
              return fmt::format("{} inputs are unacknowledged and {} records never arrived. {}", pending(), awaited(),
                                 describe());
          });
    measured_.drained = now_;
    publish();
}

void Driver::note_input(Instant due, std::uint64_t messages) {
    Slot& slot = recent_.at(due);
    ++slot.inputs;
    slot.latest_send = std::max(slot.latest_send, now_ - due);
    slot.messages += messages;
    ++sent_;
    --budget_;
}

void Driver::note_saved(const Outcome& outcome) {
    if (!outcome.saved()) throw WrongAnswer("an input was not saved: {}", outcome.detail);
    ++saved_;
}

Driver::Sent Driver::remember(std::string_view process, Instant due) const {
    const Point point = options_.tells_where() ? point_of(process) : 0;
    return {static_cast<std::uint64_t>((due - start_).count()), point >> (32 - Sent::point_bits)};
}

void Driver::acknowledge(const Outcome& outcome, Sent sent) {
    note_saved(outcome);
    const Instant due = start_ + Duration(sent.due_us);
    Slot& slot = recent_.note_acknowledgement(due, now_);
    if (now_ - due > slot.slowest_acknowledgement.wait) {
        const auto point = static_cast<Point>(sent.point) << (32 - Sent::point_bits);
        slot.slowest_acknowledgement = {now_ - due, polled_endpoint_, {point}};
    }
    longest_ = std::max(longest_, now_ - due);
}

void Driver::acknowledge_for_storm(const Outcome& outcome, Instant due) {
    note_saved(outcome);
    Slot& slot = recent_.at(due);
    ++slot.acknowledged;
    slot.longest_storm_acknowledgement = std::max(slot.longest_storm_acknowledgement, now_ - due);
}

void Driver::note_storm_record(Instant due) {
    recent_.at(due).storm_waits.add(steady_now() - due);
    ++records_;
}

std::span<const Storm> Driver::storms() const {
    const std::vector<Storm>* const storms = signals_.storms;
    return storms == nullptr ? std::span<const Storm>() : *storms;
}

void Driver::note_record(Instant due, Role of_faulty_box, const std::function<Slowest::Way()>& way) {
    const Duration wait = steady_now() - due;
    Slot& slot = recent_.at(due);
    slot.waits.add(wait);
    if (options_.tells_where() && wait > slot.slowest_record.wait)
        slot.slowest_record = {wait, polled_endpoint_, way ? way() : Slowest::Way()};
    if (of_faulty_box == Role::none) slot.bystanders.add(wait);
    if (of_faulty_box == Role::backup) slot.longest_past_backup = std::max(slot.longest_past_backup, wait);
    longest_ = std::max(longest_, wait);
    ++records_;
}

Measurements Driver::finish() {
    for (const Client& client : clients_) measured_.client_moves += client.moves();
    if (consoles_) measured_.console_moves = consoles_->moves();
    return measured_;
}

}  // namespace tandem::bench
