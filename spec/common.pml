/* What both models share. */

/* Small sets are bit masks. */
#define BIT(n)      (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set)  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))

#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* How many of the five slots satisfy the one-argument macro F. */
#define SLOTS_WITH(F) (F(0) + F(1) + F(2) + F(3) + F(4))

/* A property has a name, so that Spin's verdict says which one broke. */
inline require(property, condition) {
	property = (condition);
	assert(property)
}

/* Nothing in a state refers to a slot by its number, so two states that differ
 * only in the order of the slots behave alike. Spin cannot see that by itself;
 * sorting them after every step divides its work by up to 120. */
c_decl {
\#define SORT_DOWN(array) sort_down((char *) (array), sizeof (array) / sizeof (array)[0], sizeof (array)[0])
	static void sort_down(char *items, int count, int size) {
		char held[size];
		for (int i = 1; i < count; i++)
			for (char *at = items + i * size; at > items && memcmp(at - size, at, size) < 0; at -= size) {
				memcpy(held, at, size);
				memcpy(at, at - size, size);
				memcpy(at - size, held, size);
			}
	}
}
