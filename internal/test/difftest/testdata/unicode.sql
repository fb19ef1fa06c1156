-- Case mappings and character classes. The characters are those on which the C library agrees with the built-in C.UTF-8.
SELECT 'JOÃO' ILIKE 'joão', 'ÉMILE' NOT ILIKE 'é_il%', upper('émile ßı'), lower('ÉMILE ΣΑΣ İȺ'), initcap('éCOLE d''été 1è ДОМ-мир')
SELECT 'JOÃO' ~* '^joão$', 'É' ~* '[à-ï]', 'É' ~* '[^é]', 'É' ~ '(?i)é', 'k' ~* U&'\212A', U&'\212A' ~* 'k', 'ς' ~* 'σ', 'É' ~* '\é'
SELECT t, t ~ '^\w+$', t ~ '^[[:alpha:]]+$', t ~ '[[:upper:]]', t ~* '[[:lower:]]', t ~ '\W', t ~ '[^\w]', t ~ '[\W]', t ~ '\s', t ~ '[[:punct:]]' FROM unnest(ARRAY['João', 'été', '東京', 'a«b', U&'a\2003b', 'a_1']) t
SELECT 'aé' ~ 'a\y', 'aé' ~ 'a\Y', 'a é' ~ '\yé\y', regexp_replace('été à l''île', '\y', '|', 'g'), regexp_replace('été à l''île', '\Y', '|', 'g')
SELECT regexp_replace('élan éclair', '\y(\w)(\w*?)\y', '\2\1', 'g'), regexp_match('«Émile» Zola', '\y(é\w+|é)\W+(\w+)', 'i'), substring('ça, déjà' from '\yd\w*')
SELECT ']' ~ '[]a]', '-' ~ '[a-]', '-' ~ '[\w-]', '.' ~ '[--0]', ',' ~ '[+--]', 'b' ~ '[^]a]', E'\t' ~ '[\t-\r]', '\' ~ '[\\]', '}' ~ '}'
! SELECT 'a' ~ '[z-a]'
! SELECT 'a' ~ '[a-c-e]'
! SELECT 'a' ~ '[\w-z]'
! SELECT 'a' ~ '[a-\w]'
! SELECT 'a' ~ '[[:missing:]]'
! SELECT 'a' ~ '[\y]'
! SELECT 'a' ~ '[]'

-- In collation C only ASCII characters have a case or a class.
CREATE TABLE u_names (id int PRIMARY KEY, name text CHECK (name ~ '^\w+$'), code text CHECK (code = lower(code COLLATE "C")))
INSERT INTO u_names VALUES (1, 'João', 'É')
SELECT upper(name), upper(name COLLATE "C"), upper('é' COLLATE "POSIX"), upper(lower(name COLLATE "C") || 'é'), initcap(code COLLATE "default"), upper(name) COLLATE "C" FROM u_names
SELECT name ILIKE 'JOÃO' COLLATE "C", name COLLATE "C" ~* 'JOÃO', name ~ '^\w+$' COLLATE "C", regexp_replace(name COLLATE "C", '\W', '?'), upper(length(name COLLATE "C") || name) FROM u_names
SELECT name COLLATE "C" ILIKE ANY (ARRAY['JOÃO', 'x']), name COLLATE "C" ILIKE ANY ('{JOÃO}'), name ILIKE ANY ('{JOÃO}') FROM u_names
SELECT upper(n), upper(n COLLATE "default"), upper((SELECT 'é' COLLATE "C")) FROM (SELECT name COLLATE "C" AS n FROM u_names) s
SELECT max(upper(name)), max(upper(name COLLATE "C")), upper(min(name COLLATE "C")), upper(min(name)) FROM u_names
! SELECT upper('a' COLLATE "C" || 'b' COLLATE "default")
