#include "runtime/cut/image.hpp"

#include "base/check.hpp"
#include "base/protocol_11.hpp"
#include "module/schema/json.hpp"
#include "protocol/parcel.hpp"
#include "runtime/snapshot/snapshot.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

constexpr std::size_t most_kept_send_bytes = 256 * limits::mib;
// So that a page which yields little holds up its node no longer than a full one.
constexpr std::uint64_t units_per_page = 4096;
constexpr std::uint64_t scanned_bytes_per_page = 4 * limits::mib;
constexpr std::uint64_t units_ahead = 512;  // So many are on their way from the disk.
// No key is this large. Its item names its process only while that is known, so two copies' items may differ.
constexpr std::size_t largest_undivided_unit = 4 * limits::mib;

template <class Table>
std::string saved(const Table& table) {
    Buffer out;
    table.save(out);
    return std::string(out.view());
}

// As put_item with an item::Process, into an empty buffer. The record is written where it stays, and the rest before
// it.
void put_process_item(Buffer& out, const ProcessType* type, const auto& write_record) {
    constexpr std::size_t room = 32;
    TANDEM_CHECK(out.empty());
    out.reserve(room);
    out.grow(room);
    write_record();
    const std::size_t record_end = out.size();
    wire::put(out, wire::tag_of<item::Any, item::Process>, type == nullptr ? ModuleHash{} : type->module,
              record_end - room);
    const std::size_t fields_end = out.size();
    wire::put(out, fields_end - room);
    const std::size_t unused = room - (out.size() - record_end);
    std::rotate_copy(out.data() + record_end, out.data() + fields_end, out.data() + out.size(), out.data() + unused);
    out.truncate(record_end);
    out.consume(unused);
}

}  // namespace

// A receiver may confirm, before this shard's cut, what it took after its own. So the outbox at the cut is not enough.
Image::Image(ShardState& shard, RecordStore& store, CutContents contents)
    : shard_(shard), contents_(std::move(contents)), saved_(store) {
    if (contents_.has_letters()) shard_.outbox.append_unconfirmed(sends_);
    most_send_bytes_ = sends_.size() + most_kept_send_bytes;
}

bool Image::keep_sends(ByteView sends) {
    if (contents_.has_letters()) sends_.append(sends);
    return sends_.size() <= most_send_bytes_;
}

void Image::take() {
    if (contents_.is_backup()) keys_ = shard_.keys.pages().from(0);
    first_process_unit_ = first_key_unit + (keys_.end() - keys_.first());
    saved_.leave_out(first_key_unit, first_process_unit_);
    first_backlog_unit_ = first_process_unit_ + shard_.processes.size();
    if (contents_.is_backup()) backlogs_ = backlog_parts(shard_);
    summary_ = {.units = first_backlog_unit_ + backlogs_.size(),
                .modules = shard_.ran,
                .is_deploying = shard_.prepared != nullptr || shard_.conversion.left != 0,
                .tables = checksum_of_tables(shard_)};
    if (contents_.has_letters()) {
        for (const auto& [from, highest] : shard_.taken.list()) summary_.taken.push_back({from, highest});
    }
    save(tables_unit);
}

void Image::seal(const std::vector<SendNumber>& taken) {
    Buffer letters;
    const auto write_if_in_flight = [&](const output::Send& send) {
        if (send.to < taken.size() && send.number <= taken[send.to]) return;
        write_letters(Parcel::open(send.payload).letters, letters);
    };
    for_each_send(sends_.view(), write_if_in_flight);
    sends_ = Buffer();
    saved_.add(letters_unit, letters.view());
}

void Image::save_process(std::size_t place) {
    const std::uint64_t unit = first_process_unit_ + place;
    if (unit >= first_backlog_unit_ || !must_save(unit)) return;
    const ProcessTable& processes = shard_.processes;
    if (processes.is_on_disk(place) && needs_process(place))
        return saved_.add_pinned(unit, processes.name_at(place), processes.packed_at(place));
    save(unit);
}

void Image::save(std::uint64_t unit) {
    if (!must_save(unit)) return;
    Buffer bytes;
    write(unit, bytes);
    saved_.add(unit, bytes.view());
}

bool Image::skip_to(CutCursor cursor) {
    if (cursor.unit < first_wanted_ || cursor.unit >= summary_.units) return false;
    first_wanted_ = cursor.unit;
    saved_.drop_below(first_wanted_);
    return true;
}

std::optional<CutCursor> Image::read(CutCursor from, std::size_t page_bytes, Buffer& page) {
    scanned_bytes_ = 0;
    for (CutCursor at = from; at.unit < summary_.units; at = {at.unit + 1, 0}) {
        if (page.size() >= page_bytes || at.unit - from.unit == units_per_page ||
            scanned_bytes_ >= scanned_bytes_per_page)
            return at;
        for (; shard_.processes.any_is_on_disk() && prefetched_ < at.unit + units_ahead; ++prefetched_)
            prefetch(prefetched_ = std::max(prefetched_, at.unit));
        if (std::exchange(divided_unit_, std::nullopt) != at.unit) {
            unit_.clear_after_burst();
            read_unit(at.unit, unit_);
        }
        const ByteView whole = unit_.view();
        const ByteView rest = whole.substr(std::min<std::size_t>(at.offset, whole.size()));
        page.append(rest.substr(0, largest_undivided_unit));
        if (rest.size() <= largest_undivided_unit) continue;
        divided_unit_ = at.unit;
        return CutCursor{at.unit, at.offset + largest_undivided_unit};
    }
    return std::nullopt;
}

void Image::read_unit(std::uint64_t unit, Buffer& out) {
    if (saved_.pinned(unit) != nullptr) return write_pinned(unit, out);
    saved_.contains(unit) ? saved_.read(unit, out) : write(unit, out);
}

void Image::write(std::uint64_t unit, Buffer& out) {
    if (unit == tables_unit) return write_tables(out);
    if (unit < first_process_unit_) return write_key(keys_.at(keys_.first() + (unit - first_key_unit)), out);
    if (unit >= first_backlog_unit_) return backlogs_[unit - first_backlog_unit_].write_items(out);
    const ProcessTable& processes = shard_.processes;
    const std::size_t place = unit - first_process_unit_;
    if (!needs_process(place)) return;
    if (!contents_.is_backup()) return processes.peek(place, [&](const Process& found) { write_scanned(found, out); });
    put_process_item(out, processes.type_at(place), [&] { processes.write_record(place, 0, out); });
}

void Image::write_pinned(std::uint64_t unit, Buffer& out) {
    Buffer name;
    saved_.read(unit, name);
    shard_.processes.peek_at_pinned(name.view(), *saved_.pinned(unit), [&](const Process& process) {
        if (!contents_.is_backup()) return write_scanned(process, out);
        put_process_item(out, process.instance ? &process.instance.type() : nullptr, [&] {
            wire::put(out, name.view());
            write_body(process, 0, out);
        });
    });
}

// One at rest has no letters, and no mail unless it is parked.
bool Image::needs_process(std::size_t place) const {
    const ProcessTable& processes = shard_.processes;
    if (processes.is_buried(place)) return contents_.is_backup();
    return contents_.is_backup() || !processes.rests(place) || processes.name_at(place).starts_with(contents_.prefix) ||
           (contents_.has_letters() && processes.habit_at(place).is_parked);
}

void Image::prefetch(std::uint64_t unit) const {
    if (saved_.contains(unit)) return saved_.prefetch(unit);
    if (unit < first_process_unit_ || unit >= first_backlog_unit_) return;
    if (needs_process(unit - first_process_unit_)) shard_.processes.prefetch(unit - first_process_unit_);
}

void Image::write_tables(Buffer& out) const {
    if (!contents_.is_backup()) return;
    put_item(out, item::Head{snapshot_format, shard_.served(), wire::encode(shard_.losses.running), shard_.era});
    put_item(out, item::LeastProtocol{shard_.protocol});
    put_item(out, item::Tables{saved(shard_.endings), saved(shard_.last_records), saved(shard_.producer_names)});
    put_table_items(shard_, out);
    put_item(out, item::Clock{shard_.now});
    if (shard_.clock_stepped != Duration{}) put_item(out, item::ClockSteps{shard_.clock_stepped});
    if (shard_.is_settling) put_item(out, item::Unsettled{});
    for (const EarlierRun& run : shard_.earlier_runs) put_item(out, item::EventHadRun{run.process});
}

void Image::write_key(const Key& key, Buffer& out) const {
    if (key.has_left) return;
    Buffer record;
    key.save(record);
    put_item(out, item::Key{shard_.processes.name_with_hash(static_cast<std::uint64_t>(key.process)), record.view()});
}

void Image::write_state(const Process& process, Buffer& out) {
    const ProcessType& type = process.instance.type();
    state_.clear_after_burst();
    process.save_state(state_);
    scanned_bytes_ += state_.size();
    if (contents_.fields.empty()) return put_item(out, item::State{process.name(), type.module, state_.view()});
    Buffer json;
    std::ignore = fields_to_json(type.program->schema(), type.description->state, state_.view(), contents_.fields, json,
                                 &shard_.program->schema());
    put_item(out, item::Fields{process.name(), json.view()});
}

// A unit that pages divide must be alike on all copies, which know the same of its inputs only if that is saved.
void Image::write_waiting(const Process& process, ByteView state, Buffer& out) {
    const bool may_be_divided =
        state.size() + process.ties->mail_bytes > largest_undivided_unit / 2 || !process.ties->unsent.empty();
    const std::uint64_t inputs = may_be_divided && !process.ties->saves_queued_inputs
                                     ? process.ties->inputs_in_mail
                                     : process.ties->acknowledged_inputs();
    inputs == 0 ? out.append(state) : put_item(out, item::Waiting{process.name(), inputs, state});
}

void Image::write_scanned(const Process& process, Buffer& out) {
    if (process.name().starts_with(contents_.prefix)) {
        const std::uint64_t waiting =
            process.ties && shard_.protocol >= since::mail_while_held ? process.ties->inputs_in_mail : 0;
        Buffer state;
        if (process.instance) write_state(process, waiting == 0 ? out : state);
        if (waiting != 0) write_waiting(process, state.view(), out);
    }
    if (!process.ties || !contents_.has_letters()) return;
    process.ties->mail.for_each([&](const Event& mail) {
        if (mail.is_from_process()) write_mail({mail.sender, process.name(), opened(mail.message)}, out);
        // It was acknowledged while the process was parked.
        if (mail.cause == Cause::input) write_mail({{}, process.name(), mail.message}, out);
    });
    process.ties->unsent.for_each([&](const Unsent& unsent) { write_letters(unsent.frame, out); });
}

void Image::write_letters(ByteView letters, Buffer& out) const {
    wire::for_each_frame<letter::Any>(letters, [&]<class Letter>(const Letter& letter) {
        if constexpr (std::is_same_v<Letter, letter::Message>) {
            if (!contents_.is_backup()) return write_mail({letter.from, letter.to, opened(letter.message)}, out);
        }
        // A restored cluster works out its back pressure afresh, and its shards make their own roll calls.
        if (!contents_.is_backup() || std::is_same_v<Letter, letter::Pressure> || letter.from.empty()) return;
        Buffer frame;
        wire::put_frame<letter::Any>(frame, letter);
        put_item(out, item::Letter{letter.from, frame.view()});
    });
}

void Image::write_mail(const item::Mail& mail, Buffer& out) const {
    if (mail.from.starts_with(contents_.prefix) || mail.to.starts_with(contents_.prefix)) put_item(out, mail);
}

}  // namespace tandem::runtime
