// A contiguous queue that, unlike std::deque, allocates nothing while empty or in a steady state.
#pragma once

#include <cstddef>
#include <utility>
#include <vector>

namespace tandem {

template <class T>
class Fifo {
public:
    [[nodiscard]] bool empty() const { return head_ == items_.size(); }
    [[nodiscard]] std::size_t size() const { return items_.size() - head_; }
    T& operator[](std::size_t place) { return items_[head_ + place]; }
    const T& operator[](std::size_t place) const { return items_[head_ + place]; }
    T& front() { return items_[head_]; }
    [[nodiscard]] const T& front() const { return items_[head_]; }
    T& back() { return items_.back(); }
    [[nodiscard]] const T& back() const { return items_.back(); }
    [[nodiscard]] auto begin() const { return items_.begin() + static_cast<std::ptrdiff_t>(head_); }
    [[nodiscard]] auto end() const { return items_.end(); }

    void push_back(T item) {
        if (items_.size() == items_.capacity() && 2 * head_ >= items_.size()) {
            items_.erase(items_.begin(), begin());
            head_ = 0;
        }
        items_.push_back(std::move(item));
    }
    void pop_front() {
        if (++head_ == items_.size()) clear();
    }
    void pop_back() { items_.pop_back(); }
    void clear() {
        items_.clear();
        head_ = 0;
    }

private:
    std::vector<T> items_;
    std::size_t head_ = 0;
};

}  // namespace tandem
