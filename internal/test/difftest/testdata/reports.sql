CREATE TABLE rides (id int PRIMARY KEY, city text, fare numeric(8, 2), wait interval, lat float8, lon float8, day text)
INSERT INTO rides SELECT n, 'c' || n % 3, nullif(n * 37 % 11, 4) * 123.45, n * n % 17 * interval '1 minute', 48 + n / 10.0, 2 + n / 7.0, n || '/01/2024' FROM generate_series(1, 31) n
SELECT city, percentile_cont(0.5) WITHIN GROUP (ORDER BY fare), percentile_disc(0.9) WITHIN GROUP (ORDER BY fare), mode() WITHIN GROUP (ORDER BY wait) FROM rides GROUP BY city ORDER BY 1
SELECT percentile_cont(ARRAY[0, 0.33, NULL, 1]) WITHIN GROUP (ORDER BY wait DESC), percentile_disc(ARRAY[0.5, 0]) WITHIN GROUP (ORDER BY city) FROM rides
SELECT mode() WITHIN GROUP (ORDER BY id % 5 DESC) FILTER (WHERE id < 31), percentile_cont(0.37) WITHIN GROUP (ORDER BY id DESC NULLS FIRST) FROM rides
SELECT mode() WITHIN GROUP (ORDER BY city), percentile_cont(0.5) WITHIN GROUP (ORDER BY id), percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY id) FROM rides WHERE id < 0
SELECT p, percentile_cont(p) WITHIN GROUP (ORDER BY lat) FROM rides, (VALUES (0.1), (0.75), (NULL)) v (p) GROUP BY p ORDER BY 2
SELECT city FROM rides GROUP BY city HAVING percentile_disc(0.5) WITHIN GROUP (ORDER BY id) > 14 ORDER BY percentile_cont(0.2) WITHIN GROUP (ORDER BY lon)
! SELECT percentile_cont(lat) WITHIN GROUP (ORDER BY id) FROM rides
! SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY id) FROM rides WHERE id < 0
! SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY city) FROM rides
! SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY id, lat) FROM rides
! SELECT mode(1) WITHIN GROUP (ORDER BY id) FROM rides
! SELECT id FROM rides WHERE mode() WITHIN GROUP (ORDER BY id) = 1
SELECT city, corr(fare, id ORDER BY id), covar_samp(fare, lat ORDER BY id), regr_slope(fare, id ORDER BY id), regr_intercept(fare, id ORDER BY id), regr_count(fare, id) FROM rides GROUP BY city ORDER BY 1
SELECT id, regr_r2(fare, id) OVER (ORDER BY id ROWS 3 PRECEDING) FROM rides ORDER BY id
SELECT id, round((2 * 6371 * asin(sqrt(sin(radians(lat - 48.85) / 2) ^ 2 + cos(radians(lat)) * cosd(48.85) * sin(radians(lon - 2.35) / 2) ^ 2)))::numeric, 6) km FROM rides ORDER BY km LIMIT 5
SELECT to_char(fare, 'FM$9,990.00'), to_char(-fare, '999G999D99PR'), to_char(id, '000th'), age('2025-03-01', to_date(day, 'DD/MM/YYYY')), log(2, id), log(fare + 1) FROM rides ORDER BY id
CREATE TABLE summaries (city text PRIMARY KEY, median float8, label text)
INSERT INTO summaries SELECT city, percentile_cont(0.5) WITHIN GROUP (ORDER BY fare), to_char(sum(fare), '99,999.9') FROM rides GROUP BY city
SELECT * FROM summaries ORDER BY city
