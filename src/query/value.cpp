#include "query/value.hpp"

#include <bit>
#include <cmath>
#include <limits>

#include "query/failure.hpp"

namespace tandem::query {
namespace {

using Kind = Value::Kind;
__extension__ using Bits = unsigned __int128;

enum class Form : std::uint8_t { null, natural, negative, wide, real, bytes };

std::weak_ordering compare_reals(double left, double right) {
    if (std::isnan(left) || std::isnan(right)) return std::isnan(left) <=> std::isnan(right);
    if (left == right) return std::weak_ordering::equivalent;
    return left < right ? std::weak_ordering::less : std::weak_ordering::greater;
}

// Rounding the integer can only make unequal numbers look equal, and the real is then whole.
std::weak_ordering compare_mixed(Integer left, double right) {
    const std::weak_ordering rounded = compare_reals(static_cast<double>(left), right);
    if (std::is_neq(rounded)) return rounded;
    return right >= 0x1p127 ? std::weak_ordering::less : left <=> static_cast<Integer>(right);
}

std::weak_ordering reversed(std::weak_ordering order) {
    return std::is_lt(order) <=> std::is_gt(order);
}

int rank_of(Kind kind) {
    return static_cast<int>(kind == Kind::real ? Kind::integer : kind);
}

void put_byte(Buffer& out, unsigned byte) {
    *out.reserve(1) = static_cast<char>(byte);
    out.grow(1);
}

void put_high_first(Buffer& out, Bits bits, unsigned count) {
    char* const at = out.reserve(count);
    for (unsigned place = count; place-- > 0; bits >>= 8U) at[place] = static_cast<char>(bits);
    out.grow(count);
}

// The first byte grows with the number: it has the sign, and how many bytes follow.
void put_integer_key(Buffer& out, Integer integer) {
    constexpr unsigned zero = 0x80;
    const auto bits = static_cast<Bits>(integer);
    unsigned count = 0;
    for (Bits rest = integer < 0 ? ~bits : bits; rest != 0; rest >>= 8U) ++count;
    put_byte(out, integer < 0 ? zero - 1 - count : zero + count);
    put_high_first(out, bits, count);
}

void put_real_key(Buffer& out, double real) {
    constexpr std::uint64_t sign = std::uint64_t{1} << 63U;
    const auto bits = std::bit_cast<std::uint64_t>(real);
    put_byte(out, 0x80);
    put_high_first(out, (bits & sign) == 0 ? bits | sign : ~bits, sizeof bits);
}

void put_text_key(Buffer& out, ByteView text) {
    using namespace std::string_view_literals;
    require_room(out.size() + text.size(), limits::in_gateway);
    put_byte(out, 0x80);
    for (std::size_t zero = text.find('\0'); zero != ByteView::npos; zero = text.find('\0')) {
        out.append(text.substr(0, zero));
        out.append("\0\1"sv);
        text.remove_prefix(zero + 1);
    }
    out.append(text);
    out.append("\0\0"sv);
}

}  // namespace

std::weak_ordering compare_unlike(const Value& left, const Value& right) {
    if (rank_of(left.kind()) != rank_of(right.kind())) return rank_of(left.kind()) <=> rank_of(right.kind());
    if (left.kind() == Kind::bytes) return left.bytes() <=> right.bytes();
    if (left.kind() == Kind::integer) return compare_mixed(left.integer(), right.real());
    if (right.kind() == Kind::integer) return reversed(compare_mixed(right.integer(), left.real()));
    return compare_reals(left.real(), right.real());
}

void put_value(Buffer& out, const Value& value) {
    switch (value.kind()) {
        case Kind::null:
            return wire::put(out, Form::null);
        case Kind::real:
            return wire::put(out, Form::real, std::bit_cast<wire::Fixed64>(value.real()));
        case Kind::bytes:
            require_room(out.size() + value.bytes().size(), limits::in_gateway);  // One row may name it many times.
            return wire::put(out, Form::bytes, value.bytes());
        case Kind::integer:
            break;
    }
    const auto bits = static_cast<Bits>(value.integer());
    const auto low = static_cast<std::uint64_t>(bits);
    const auto high = static_cast<std::uint64_t>(bits >> 64U);
    if (high == 0) return wire::put(out, Form::natural, low);
    ~high == 0 ? wire::put(out, Form::negative, ~low) : wire::put(out, Form::wide, low, high);
}

Value get_value(wire::Reader& in) {
    switch (in.get<Form>()) {
        case Form::null:
            return {};
        case Form::natural:
            return Value::of_integer(in.varint());
        case Form::negative:
            return Value::of_integer(-1 - Integer{in.varint()});
        case Form::wide: {
            const Bits low = in.varint();
            return Value::of_integer(static_cast<Integer>(Bits{in.varint()} << 64U | low));
        }
        case Form::real:
            return Value::of_real(std::bit_cast<double>(in.get<wire::Fixed64>()));
        case Form::bytes:
            return Value::of_bytes(in.get<ByteView>());
    }
    in.fail();
    return {};
}

Value canonical(const Value& value) {
    if (value.kind() != Kind::real) return value;
    if (std::isnan(value.real())) return Value::of_real(std::numeric_limits<double>::quiet_NaN());
    return value.real() == 0 ? Value::of_real(0) : value;
}

void put_sort_key(Buffer& out, const Value& value, bool descends, bool has_nulls_first) {
    if (value.is_null()) return put_byte(out, has_nulls_first ? 0 : 0xFF);
    const std::size_t start = out.size();
    if (value.kind() == Kind::integer) put_integer_key(out, value.integer());
    if (value.kind() == Kind::real) put_real_key(out, canonical(value).real());
    if (value.kind() == Kind::bytes) put_text_key(out, value.bytes());
    if (!descends) return;
    for (char* at = out.data() + start; at != out.data() + out.size(); ++at) *at = static_cast<char>(~*at);
}

}  // namespace tandem::query
