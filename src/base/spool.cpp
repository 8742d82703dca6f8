#include "base/spool.hpp"

#include <optional>

namespace tandem {
namespace {

using Length = std::uint32_t;

void put_record(Buffer& out, const std::function<void(Buffer&)>& write) {
    const std::size_t start = out.size();
    out.reserve(sizeof(Length));
    out.grow(sizeof(Length));
    write(out);
    const auto length = static_cast<Length>(out.size() - start - sizeof(Length));
    std::memcpy(out.data() + start, &length, sizeof length);
}

// Empty unless all of it is there.
std::optional<ByteView> first_record(ByteView bytes) {
    Length length = 0;
    if (bytes.size() < sizeof length) return std::nullopt;
    std::memcpy(&length, bytes.data(), sizeof length);
    if (bytes.size() - sizeof length < length) return std::nullopt;
    return bytes.substr(sizeof length, length);
}

}  // namespace

ByteView ByteSpool::first() const {
    return first_record(head_.view()).value_or(ByteView{});
}

void ByteSpool::pop_front() {
    if (--size_ == 0) return clear();
    head_.consume(sizeof(Length) + first().size());
    for (; !first_record(head_.view()) && !pages_.empty(); pages_.pop_front()) pages_.front().append_to(head_);
    if (first_record(head_.view())) return;
    head_.append(tail_.view());
    tail_.clear();
}

void ByteSpool::add_first(const Write& write) {
    Buffer head;
    put_record(head, write);
    head.append(head_.view());
    head_.swap(head);
    ++size_;
}

void ByteSpool::add_last(Spill& spill, const Write& write) {
    if (size_++ == 0) return put_record(head_, write);
    put_record(tail_, write);
    if (tail_.size() < spill.page_bytes()) return;
    for (; tail_.size() >= spill.page_bytes(); tail_.consume(spill.page_bytes()))
        pages_.emplace_back(spill, tail_.view());
    Buffer rest;  // A fresh one, so that a large record leaves no large buffer behind.
    rest.append(tail_.view());
    tail_.swap(rest);
}

void ByteSpool::visit(const std::function<void(ByteView)>& use) const {
    Buffer unread;
    const auto use_whole_records = [&] {
        while (const std::optional<ByteView> record = first_record(unread.view())) {
            use(*record);
            unread.consume(sizeof(Length) + record->size());
        }
    };
    unread.append(head_.view());
    for (const Spill::Page& page : pages_) {
        use_whole_records();
        page.append_to(unread);
    }
    unread.append(tail_.view());
    use_whole_records();
}

}  // namespace tandem
